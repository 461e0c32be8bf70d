tidecast_layer(table USES base layouts)

if(TIDECAST_TESTS)
  add_executable(test_reader test_reader/main.cpp)
  target_link_libraries(test_reader PRIVATE tidecast_table)
endif()
