cmake_minimum_required(VERSION 3.25)
project(tidecast_examples LANGUAGES CXX)

find_package(tidecast 0.1 REQUIRED)
add_executable(risk_check risk_check.cpp)
target_link_libraries(risk_check PRIVATE tidecast::tidecast)
add_executable(trading_day trading_day.cpp)
target_link_libraries(trading_day PRIVATE tidecast::tidecast)
