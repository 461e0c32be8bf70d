# The Python package, whole, in this folder of the build. It is part of the server's build, or setup.py's.
cmake_minimum_required(VERSION 3.25)
project(tidecast_python LANGUAGES CXX)
if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(../cpp cpp EXCLUDE_FROM_ALL)
endif()

find_package(fmt REQUIRED)
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python whose headers the module is built with")
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter Development.Module)

file(GLOB sources CONFIGURE_DEPENDS core/*.cpp)
add_library(tidecast_python MODULE ${sources})
set_target_properties(tidecast_python PROPERTIES
  PREFIX "" OUTPUT_NAME _core.abi3 LIBRARY_OUTPUT_DIRECTORY tidecast CXX_VISIBILITY_PRESET hidden)
# One build serves every Python from 3.10 on.
target_compile_definitions(tidecast_python PRIVATE Py_LIMITED_API=0x030a0000)
target_include_directories(tidecast_python PRIVATE ../cpp ../../src)
target_link_libraries(tidecast_python PRIVATE tidecast_library Python3::Module fmt::fmt-header-only)
target_link_options(tidecast_python PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/core/exports.map)

file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} tidecast/*.py tidecast/*.pyi)
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/tidecast)
foreach(file IN LISTS files)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${file} ${CMAKE_CURRENT_BINARY_DIR}/${file} SYMBOLIC)
endforeach()
