find_package(OpenSSL REQUIRED)
tidecast_layer(writes USES layouts log table LIBS OpenSSL::Crypto TEST_PARTS 4)
