cmake_minimum_required(VERSION 3.25)
project(tidecast_workload LANGUAGES CXX)

find_package(tidecast REQUIRED)
add_executable(workload workload.cpp)
target_link_libraries(workload PRIVATE tidecast::tidecast)
add_executable(threads threads.cpp)
target_link_libraries(threads PRIVATE tidecast::tidecast)
