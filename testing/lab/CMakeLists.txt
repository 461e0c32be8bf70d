find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
tidecast_layer(lab USES base frame link table fault LIBS nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
