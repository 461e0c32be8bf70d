cmake_minimum_required(VERSION 3.25)
project(tidecast VERSION 0.3.0 LANGUAGES CXX)

include(cmake/Options.cmake)
include(cmake/Layers.cmake)

# A layer may use only layers listed before it.
foreach(layer
    base frame link table stream store trace wal snapshot storage transfer
    repair freshness election replication
    config resp metrics node client bulk operate
    fault sim lab bench torture
    cli fuzz)
  add_subdirectory(src/${layer})
endforeach()

add_subdirectory(packaging)
