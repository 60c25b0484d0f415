cmake_minimum_required(VERSION 3.25)
project(tierswap VERSION 0.1.0 LANGUAGES CXX)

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
  fmt spdlog protobuf openssl liblz4 libzstd libxxhash liburing libnbd libsystemd prometheus-cpp-core)

file(GLOB schemas CONFIGURE_DEPENDS src/format/*.proto)
set(generated ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
foreach(schema ${schemas})
  cmake_path(GET schema STEM name)
  list(APPEND schema_sources ${generated}/format/${name}.pb.cc ${generated}/format/${name}.pb.h)
endforeach()
add_custom_command(OUTPUT ${schema_sources} DEPENDS ${schemas}
  COMMAND protoc -I${CMAKE_SOURCE_DIR}/src --cpp_out=${generated} ${schemas})
add_library(schemas STATIC ${schema_sources})
target_include_directories(schemas SYSTEM PUBLIC ${generated})
target_compile_options(schemas PRIVATE -w)
target_link_libraries(schemas PUBLIC PkgConfig::LIBS)

# Every source under src/ is part of one library, except tests, fuzzers, cli/ and preload/.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*.cc)
file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS src/*_test.cc)
list(FILTER sources EXCLUDE REGEX "_(test|fuzz)\\.cc$")
set(cli_sources ${sources})
list(FILTER cli_sources INCLUDE REGEX "/src/cli/")
list(FILTER sources EXCLUDE REGEX "/src/(cli/|preload/|record/recorder)")

add_library(core STATIC ${sources})
target_include_directories(core PUBLIC src)
target_link_libraries(core PUBLIC schemas)

add_executable(tierswap ${cli_sources})
target_link_libraries(tierswap PRIVATE core)
if(NOT SANITIZE)
  # With pages of every size coming and going, glibc's allocator took a quarter of a busy shard's time.
  target_link_libraries(tierswap PRIVATE jemalloc)
endif()
target_compile_definitions(tierswap PRIVATE TIERSWAP_VERSION="${PROJECT_VERSION}")

# What `tierswap run` loads into QEMU. It holds the guest's side of paging, and shows only its hooks.
add_library(tierswap-preload MODULE src/preload/bounce.cc src/preload/hooks.cc
  src/preload/syscall_filter.cc src/base/result.cc src/base/size.cc
  src/guest/daemon_link.cc src/guest/paged_memory.cc
  src/io/linux/attach.cc src/io/linux/memfd.cc src/io/linux/userfaultfd.cc)
target_include_directories(tierswap-preload PRIVATE src)
target_compile_options(tierswap-preload PRIVATE -fvisibility=hidden -fno-sanitize=all)
target_link_libraries(tierswap-preload PRIVATE fmt -fno-sanitize=all -Wl,--no-undefined)
add_dependencies(tierswap tierswap-preload)

include(src/record/recorder.cmake)

add_executable(unit_tests EXCLUDE_FROM_ALL ${test_sources})
target_link_libraries(unit_tests PRIVATE core GTest::gmock GTest::gtest_main)
set_source_files_properties(src/daemon/formats_test.cc PROPERTIES
  COMPILE_DEFINITIONS SOURCE_FOLDER="${CMAKE_SOURCE_DIR}")

file(GLOB_RECURSE fuzz_sources CONFIGURE_DEPENDS src/*_fuzz.cc)
add_custom_target(fuzzers)
foreach(source ${fuzz_sources})
  cmake_path(GET source STEM fuzzer)
  add_executable(${fuzzer} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${fuzzer} PRIVATE core -fsanitize=fuzzer)
  add_dependencies(fuzzers ${fuzzer})
endforeach()
