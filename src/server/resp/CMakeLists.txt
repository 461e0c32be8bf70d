find_package(OpenSSL REQUIRED)
find_package(simdjson REQUIRED)
tidecast_layer(resp USES base table writes snapshot site config feed LIBS OpenSSL::SSL simdjson::simdjson
               spdlog::spdlog_header_only)
