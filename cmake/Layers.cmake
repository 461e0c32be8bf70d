# The first layers are the client and all that it uses. The server and the libraries share their objects.
set(TIDECAST_LIBRARY_LAYERS src/base src/state/layouts src/state/table src/state/groups clients/cpp/client)

# tidecast_layer(NAME [USES layer...] [LIBS library...] [LEGACY file...] [TEST_PARTS count])
#
# Builds the current folder as the library tidecast_NAME, its *_test.cpp files as NAME_test, and its
# benchmark/main.cpp as NAME_benchmark. Long tests run side by side, as NAME_part_1 and so on.
# A layer sees only the headers of the layers that it USES, which must already be defined, so
# dependencies run one way. A layer that opens stored data names its readers in src/legacy, and no other
# layer sees that folder.
function(tidecast_layer name)
  cmake_parse_arguments(ARG "" "TEST_PARTS" "USES;LIBS;LEGACY" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")

  set(headers ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${headers})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${headers}/${name} SYMBOLIC)

  cmake_path(GET CMAKE_CURRENT_FUNCTION_LIST_DIR PARENT_PATH root)
  add_library(tidecast_${name} STATIC ${sources})
  set_target_properties(tidecast_${name} PROPERTIES LINKER_LANGUAGE CXX)
  set_property(GLOBAL APPEND PROPERTY TIDECAST_LAYERS tidecast_${name})
  target_include_directories(tidecast_${name} PUBLIC ${headers} ${root}/include)
  target_link_libraries(tidecast_${name} PUBLIC ${ARG_LIBS})
  foreach(file ${ARG_LEGACY})
    file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/layers/legacy)
    file(CREATE_LINK ${root}/src/legacy ${PROJECT_BINARY_DIR}/layers/legacy/legacy SYMBOLIC)
    target_include_directories(tidecast_${name} PRIVATE ${PROJECT_BINARY_DIR}/layers/legacy)
    target_sources(tidecast_${name} PRIVATE ${root}/src/legacy/${file})
  endforeach()
  foreach(used ${ARG_USES})
    if(NOT TARGET tidecast_${used})
      message(FATAL_ERROR "Layer ${name} uses ${used}, which does not come before it")
    endif()
    target_link_libraries(tidecast_${name} PUBLIC tidecast_${used})
  endforeach()

  if(TIDECAST_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE tidecast_${name} GTest::gmock GTest::gtest_main)
    if(ARG_TEST_PARTS)
      foreach(part RANGE 1 ${ARG_TEST_PARTS})
        math(EXPR index "${part} - 1")
        add_test(NAME ${name}_part_${part} COMMAND ${name}_test)
        set_tests_properties(${name}_part_${part} PROPERTIES
          ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_TEST_PARTS};GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()
  if(TIDECAST_TESTS AND NOT TIDECAST_SANITIZE AND EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/benchmark/main.cpp)
    add_executable(${name}_benchmark benchmark/main.cpp)
    target_link_libraries(${name}_benchmark PRIVATE tidecast_${name} GTest::gtest)
  endif()
endfunction()
