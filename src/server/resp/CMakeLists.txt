find_package(OpenSSL REQUIRED)
find_package(simdjson REQUIRED)
tidecast_layer(resp USES base layouts table writes snapshot site config feed excerpts LIBS OpenSSL::SSL simdjson::simdjson
               ${TIDECAST_SPDLOG})

if(TIDECAST_TESTS AND NOT TIDECAST_SANITIZE)
  add_test(NAME resp_benchmark_runs COMMAND resp_benchmark --brief)
endif()
