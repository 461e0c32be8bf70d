file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidecast-testing ${sources})
target_link_libraries(tidecast-testing PRIVATE tidecast_cli tidecast_sim tidecast_lab tidecast_bench tidecast_torture)
