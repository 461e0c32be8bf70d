find_package(absl REQUIRED)
find_package(simdjson REQUIRED)
tidecast_layer(bulk USES client snapshot disk metrics LIBS absl::strings simdjson::simdjson)
