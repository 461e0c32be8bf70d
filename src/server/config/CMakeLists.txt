find_package(tomlplusplus REQUIRED)
tidecast_layer(config USES base groups link replication LIBS tomlplusplus::tomlplusplus)
