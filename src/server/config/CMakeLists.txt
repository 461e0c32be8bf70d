find_package(tomlplusplus REQUIRED)
tidecast_layer(config USES base link replication LIBS tomlplusplus::tomlplusplus)
