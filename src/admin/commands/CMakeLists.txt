file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidecast ${sources})
get_property(layers GLOBAL PROPERTY TIDECAST_LAYERS)
target_link_libraries(tidecast PRIVATE ${layers})
