cmake_minimum_required(VERSION 3.25)
project(varde VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(VARDE_SANITIZE "Build with the address and undefined-behaviour sanitizers" OFF)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer -ffp-contract=off)
add_link_options(-fuse-ld=lld)
if(VARDE_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=undefined)
  # Every inlined copy gets checks of its own, so little inlining saves a third of the time to compile.
  add_compile_options(-O1 "SHELL:-mllvm -inline-threshold=25" "SHELL:-mllvm -inlinehint-threshold=25")
  add_link_options(-fsanitize=address,undefined)
endif()

find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
enable_testing()
include_directories(src tools testing)

add_compile_definitions(SPDLOG_COMPILED_LIB SPDLOG_FMT_EXTERNAL)
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")  # So that ccache can keep them.
set(CMAKE_PCH_PROLOGUE "")  # Or ours would count as system headers, in which nothing warns.
file(CONFIGURE OUTPUT empty.cc CONTENT "")

function(precompile name)
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${CMAKE_BINARY_DIR}/empty.cc)
  target_precompile_headers(${name} PRIVATE ${PROJECT_SOURCE_DIR}/src/base/libraries.h ${ARGN})
  if(name MATCHES "test_headers$")
    target_link_libraries(${name} GTest::gmock_main)
  endif()
endfunction()

# Other projects' headers are compiled once: one set for all code, and a larger one for tests.
set(test_headers <gmock/gmock.h> <gtest/gtest.h>)
precompile(headers)
precompile(test_headers ${test_headers})

# Our own headers take most of an ordinary file's time. So a folder may add those of its `own` header to one of
# these `kind`s, at the price that a change to any of them compiles the whole target again.
function(use_headers target kind own)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${own})
    cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
    precompile(${folder}_${kind} ${${kind}} ${own})
    set(kind ${folder}_${kind})
  endif()
  target_precompile_headers(${target} REUSE_FROM ${kind})
endfunction()

# One library per folder of src/, tools/ and testing/, and one test program from its *_test.cc files.
function(varde_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|main|/postgis/[a-z]+)\\.cc$")
  add_library(varde_${name} STATIC ${sources})
  target_link_libraries(varde_${name} PUBLIC ${ARGN})
  use_headers(varde_${name} headers precompiled.h)
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test varde_${name} GTest::gmock_main)
    use_headers(${name}_test test_headers tests/precompiled.h)
    foreach(part RANGE 1 ${test_parts})
      math(EXPR index "${part} - 1")
      add_test(NAME ${name}-${part} COMMAND ${name}_test)
      set_tests_properties(${name}-${part} PROPERTIES LABELS "${test_labels}" COST ${test_parts}
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_parts};GTEST_SHARD_INDEX=${index}")
    endforeach()
    if(NOT "long" IN_LIST test_labels)
      add_dependencies(short_tests ${name}_test)
    endif()
  endif()
endfunction()

# Takes the arguments of add_executable.
function(varde_program name)
  add_executable(${name} ${ARGN})
  target_precompile_headers(${name} REUSE_FROM headers)
endfunction()

add_custom_target(short_tests)  # The programs of the tests that also run under the sanitizers.
set(test_parts 1)  # A folder with slow tests sets more, which run side by side and start first.
set(test_labels "")  # "long" ones do not run under the sanitizers, and "real-time" ones have deadlines.
file(GLOB folders CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt testing/*/CMakeLists.txt)
foreach(folder ${folders})
  cmake_path(GET folder PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
