find_package(OpenSSL REQUIRED)
tidecast_layer(frame USES base LIBS gcrypt IPSec_MB OpenSSL::Crypto)
