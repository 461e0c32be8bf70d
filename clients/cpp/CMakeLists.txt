# The client library. It builds on its own (cmake -S clients/cpp), or as part of the server's build.
cmake_minimum_required(VERSION 3.25)
set(root ${CMAKE_CURRENT_SOURCE_DIR}/../..)
file(STRINGS ${root}/CMakeLists.txt declaration REGEX "^project\\(")
string(REGEX MATCH "[0-9.]+" version "${declaration}")
project(tidecast_library VERSION ${version} LANGUAGES CXX)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

include(${root}/cmake/Processor.cmake)
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

if(NOT TARGET tidecast_client)
  set(CMAKE_CXX_STANDARD 20)
  include(${root}/cmake/Layers.cmake)
  foreach(folder IN LISTS TIDECAST_LIBRARY_LAYERS)
    add_subdirectory(${root}/${folder} ${folder})
  endforeach()
endif()

add_library(tidecast_library STATIC)
foreach(folder IN LISTS TIDECAST_LIBRARY_LAYERS)
  cmake_path(GET folder FILENAME layer)
  target_sources(tidecast_library PRIVATE $<TARGET_OBJECTS:tidecast_${layer}>)
  # They go into shared libraries too. fmt is compiled in, so that programs need only OpenSSL.
  target_compile_options(tidecast_${layer} PRIVATE -fPIC -fno-semantic-interposition)
  target_compile_definitions(tidecast_${layer} PRIVATE FMT_HEADER_ONLY=1)
endforeach()
add_library(tidecast::tidecast ALIAS tidecast_library)
set_target_properties(tidecast_library PROPERTIES OUTPUT_NAME tidecast EXPORT_NAME tidecast LINKER_LANGUAGE CXX)
target_compile_features(tidecast_library PUBLIC cxx_std_20)
target_include_directories(tidecast_library PUBLIC $<BUILD_INTERFACE:${root}/include>)
target_link_libraries(tidecast_library PRIVATE OpenSSL::SSL Threads::Threads)

# The same for C, and for the Java binding. It exports only the calls of tidecast.h.
add_library(tidecast_c SHARED ${root}/clients/c/feed.cpp ${root}/clients/c/tidecast.cpp)
add_library(tidecast::c ALIAS tidecast_c)
set_target_properties(tidecast_c PROPERTIES
  EXPORT_NAME c SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_include_directories(tidecast_c PUBLIC $<BUILD_INTERFACE:${root}/include>
  PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(tidecast_c PRIVATE tidecast_library)
# It is never unloaded, since OpenSSL keeps a handler of its.
target_link_options(tidecast_c PRIVATE -Wl,-z,nodelete,--version-script=${root}/clients/c/exports.map)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/tidecast)
write_basic_package_version_file(tidecast-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS tidecast_library tidecast_c EXPORT tidecast-targets
  ARCHIVE COMPONENT client LIBRARY COMPONENT client INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${root}/include/tidecast TYPE INCLUDE COMPONENT client)
install(EXPORT tidecast-targets NAMESPACE tidecast:: DESTINATION ${package_dir} COMPONENT client)
install(FILES tidecast-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/tidecast-config-version.cmake
  DESTINATION ${package_dir} COMPONENT client)
