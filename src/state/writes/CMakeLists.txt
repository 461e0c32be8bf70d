tidecast_layer(writes USES log table)

if(TIDECAST_TESTS)
  add_executable(apply_benchmark benchmark/apply.cpp)
  target_link_libraries(apply_benchmark PRIVATE tidecast_writes)
endif()
