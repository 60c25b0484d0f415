cmake_minimum_required(VERSION 3.25)
project(tierswap LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-omit-frame-pointer -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
add_link_options(-fuse-ld=lld-19)

set(SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
if(SANITIZE)
  add_compile_options(-fsanitize=${SANITIZE} -fno-sanitize-recover=all -O1)
  add_link_options(-fsanitize=${SANITIZE})
endif()

find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(LIBS REQUIRED IMPORTED_TARGET
  fmt spdlog protobuf openssl liblz4 libzstd libxxhash liburing libsystemd prometheus-cpp-core)

# The Protocol Buffers schemas in one folder of the calling tree, as a library.
function(schema_library target folder)
  file(GLOB schemas CONFIGURE_DEPENDS ${folder}/*.proto)
  set(generated ${CMAKE_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(schema ${schemas})
    cmake_path(GET schema STEM name)
    list(APPEND sources ${generated}/${folder}/${name}.pb.cc ${generated}/${folder}/${name}.pb.h)
  endforeach()
  add_custom_command(OUTPUT ${sources} DEPENDS ${schemas}
    COMMAND protoc -I${CMAKE_CURRENT_SOURCE_DIR} -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated} ${schemas})
  add_library(${target} STATIC ${sources})
  target_include_directories(${target} SYSTEM PUBLIC ${generated})
  target_compile_options(${target} PRIVATE -w)
  target_link_libraries(${target} PUBLIC PkgConfig::LIBS)
endfunction()

# A layer is one folder's sources, less its tests and fuzzers, as a library: host/index becomes the
# target host_index. It may include only the layers that it USES, and those that they use.
# tools/check-includes reads these calls to enforce that. A PROGRAM is a layer with a main().
function(layer folder)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" PROGRAM USES)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc ${folder}/*.h)
  list(FILTER sources EXCLUDE REGEX "(/test_[^/]*|_(test|fuzz)\\.(cc|h))$")
  list(TRANSFORM ARG_USES REPLACE "/" "_")
  if(ARG_PROGRAM)
    add_executable(${ARG_PROGRAM} ${sources})
    target_link_libraries(${ARG_PROGRAM} PRIVATE ${ARG_USES})
    if(NOT SANITIZE)
      # With pages of every size coming and going, glibc's allocator took a quarter of a busy shard's time.
      target_link_libraries(${ARG_PROGRAM} PRIVATE jemalloc)
    endif()
    return()
  endif()
  string(REPLACE "/" "_" target ${folder})
  add_library(${target} STATIC ${sources})
  target_include_directories(${target} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${target} PUBLIC schemas ${ARG_USES})
  set_property(GLOBAL APPEND PROPERTY layers ${target})
endfunction()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_subdirectory(src)
add_subdirectory(lab)

# Boost 1.83's Beast uses what C++23 has deprecated, and clang blames the files that print a message with it.
set_source_files_properties(src/io/linux/https_server.cc src/daemon/metrics_server.cc DIRECTORY src
  PROPERTIES COMPILE_OPTIONS -Wno-deprecated-declarations)

# Tests and fuzzers lie beside the code, and may use any layer.
get_property(layers GLOBAL PROPERTY layers)
file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS src/*_test.cc lab/*_test.cc)
add_executable(unit_tests EXCLUDE_FROM_ALL ${test_sources})
target_link_libraries(unit_tests PRIVATE ${layers} GTest::gmock GTest::gtest_main)
set_source_files_properties(src/format/formats_test.cc PROPERTIES
  COMPILE_DEFINITIONS SOURCE_FOLDER="${CMAKE_SOURCE_DIR}")

file(GLOB_RECURSE fuzz_sources CONFIGURE_DEPENDS src/*_fuzz.cc lab/*_fuzz.cc)
add_custom_target(fuzzers)
foreach(source ${fuzz_sources})
  cmake_path(GET source STEM fuzzer)
  add_executable(${fuzzer} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${fuzzer} PRIVATE ${layers} -fsanitize=fuzzer)
  add_dependencies(fuzzers ${fuzzer})
endforeach()
