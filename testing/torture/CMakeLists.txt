find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
# The checker shares no logic with what it checks: `table` is here for tidecast::Reader alone.
tidecast_layer(torture USES base table fault LIBS OpenSSL::SSL nlohmann_json::nlohmann_json xxhash)
