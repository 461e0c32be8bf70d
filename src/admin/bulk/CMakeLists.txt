find_package(absl REQUIRED)
find_package(simdjson REQUIRED)
tidecast_layer(bulk USES client snapshot disk LIBS absl::strings simdjson::simdjson)
