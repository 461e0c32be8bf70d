cmake_minimum_required(VERSION 3.25)
project(tidecast VERSION 0.9.0 LANGUAGES CXX)

include(cmake/Options.cmake)
include(cmake/Layers.cmake)

# A layer may use only layers listed before it, so nothing in the product can use testing/.
foreach(layer
    ${TIDECAST_LIBRARY_LAYERS}
    src/io/frame src/io/link
    src/protocol/log src/state/writes src/io/wal src/state/snapshot src/io/disk src/io/transfer
    src/protocol/repair src/protocol/freshness src/protocol/flow src/protocol/election
    src/protocol/health src/protocol/site src/protocol/replication
    src/server/trace src/server/config src/server/feed src/server/excerpts
    src/server/resp src/server/metrics
    src/server/partner src/server/node
    src/admin/bulk src/admin/status src/admin/deploy src/admin/cli src/admin/commands
    testing/fault testing/sim testing/lab testing/bench testing/torture testing/commands testing/stand_in
    testing/fuzz)
  add_subdirectory(${layer})
endforeach()

add_subdirectory(clients/cpp)
add_subdirectory(clients/python)
add_subdirectory(packaging)
