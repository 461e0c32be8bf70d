find_package(absl REQUIRED)
find_package(simdjson REQUIRED)
tidecast_layer(bulk USES client snapshot disk metrics layouts LIBS absl::flat_hash_set absl::strings simdjson::simdjson
               LEGACY exports.hpp)
