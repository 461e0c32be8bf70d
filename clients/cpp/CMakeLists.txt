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

file(GLOB sources CONFIGURE_DEPENDS ${root}/clients/cpp/client/*.cpp)
list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")
add_library(tidecast_library STATIC ${sources}
  ${root}/src/base/address.cpp
  ${root}/src/base/key_pattern.cpp
  ${root}/src/state/groups/finder.cpp
  ${root}/src/state/groups/members.cpp
  ${root}/src/state/groups/node.cpp
  ${root}/src/state/groups/page_end.cpp
  ${root}/src/state/groups/pattern.cpp
  ${root}/src/state/groups/reader_find.cpp
  ${root}/src/state/groups/region.cpp
  ${root}/src/state/layouts/field_reader.cpp
  ${root}/src/state/layouts/fields.cpp
  ${root}/src/state/layouts/layout.cpp
  ${root}/src/state/layouts/layouts.cpp
  ${root}/src/state/table/entry_check.cpp
  ${root}/src/state/table/handout.cpp
  ${root}/src/state/table/import_marker.cpp
  ${root}/src/state/table/line_sums.cpp
  ${root}/src/state/table/lister.cpp
  ${root}/src/state/table/mapped_table.cpp
  ${root}/src/state/table/reader.cpp
  ${root}/src/state/table/reader_fields.cpp
  ${root}/src/state/table/verify.cpp
  ${root}/src/state/table/viewer.cpp)
add_library(tidecast::tidecast ALIAS tidecast_library)
set_target_properties(tidecast_library PROPERTIES
  OUTPUT_NAME tidecast EXPORT_NAME tidecast POSITION_INDEPENDENT_CODE ON)
target_compile_features(tidecast_library PUBLIC cxx_std_20)
target_include_directories(tidecast_library PUBLIC $<BUILD_INTERFACE:${root}/include>
  PRIVATE ${root}/src ${root}/src/state ${CMAKE_CURRENT_SOURCE_DIR})
# fmt is compiled in, so that programs need only OpenSSL.
target_link_libraries(tidecast_library
  PRIVATE OpenSSL::SSL Threads::Threads $<BUILD_INTERFACE:fmt::fmt-header-only>)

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
