add_executable(tidecast-stand-in main.cpp seams.cpp)
target_link_libraries(tidecast-stand-in PRIVATE tidecast_node tidecast_lab)
add_dependencies(tidecast-testing tidecast-stand-in)

# The link fails if a function that seams.cpp names has gone, or has other parameters.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS seams.cpp)
file(READ seams.cpp source)
string(REGEX REPLACE "\"[ \\\\\n]+\"" "" source "${source}")
string(REGEX MATCHALL "_ZN[A-Za-z0-9_]+" symbols "${source}")
foreach(symbol ${symbols})
  target_link_options(tidecast-stand-in PRIVATE LINKER:--wrap=${symbol} LINKER:--require-defined=${symbol})
endforeach()
