find_package(nlohmann_json REQUIRED)
tidecast_layer(bench USES base table writes trace resp client lab LIBS nlohmann_json::nlohmann_json)
