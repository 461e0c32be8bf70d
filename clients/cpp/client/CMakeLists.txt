find_package(OpenSSL REQUIRED)
tidecast_layer(client USES base layouts table groups LIBS OpenSSL::SSL)
