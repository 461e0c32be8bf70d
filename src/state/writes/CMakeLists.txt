find_package(OpenSSL REQUIRED)
tidecast_layer(writes USES log table LIBS OpenSSL::Crypto)

if(TIDECAST_TESTS)
  add_executable(apply_benchmark benchmark/apply.cpp)
  target_link_libraries(apply_benchmark PRIVATE tidecast_writes)
endif()
