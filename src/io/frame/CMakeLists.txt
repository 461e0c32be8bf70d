find_package(OpenSSL REQUIRED)
tidecast_layer(frame USES base LIBS IPSec_MB OpenSSL::Crypto)
