find_package(nlohmann_json REQUIRED)
tidecast_layer(status USES base client LIBS nlohmann_json::nlohmann_json)
