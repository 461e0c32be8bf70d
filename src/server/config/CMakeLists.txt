find_package(absl REQUIRED)
find_package(tomlplusplus REQUIRED)
tidecast_layer(config USES base groups link replication LIBS absl::time tomlplusplus::tomlplusplus)
