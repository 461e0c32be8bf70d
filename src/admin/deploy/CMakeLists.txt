find_package(OpenSSL REQUIRED)
tidecast_layer(deploy USES frame config resp LIBS OpenSSL::Crypto)
