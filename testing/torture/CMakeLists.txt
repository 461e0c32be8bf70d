find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
# The checker shares no logic with what it checks: `table`, `groups` and `client` are here only for the reader
# and feeds.
tidecast_layer(torture USES base table groups fault client LIBS OpenSSL::SSL nlohmann_json::nlohmann_json xxhash)
