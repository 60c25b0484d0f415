# The Valgrind tool behind `trace record`: static, with no C library, at Valgrind's own address.
pkg_check_modules(VALGRIND valgrind)
if(VALGRIND_FOUND AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  pkg_get_variable(valgrind_address valgrind valt_load_address)
  add_executable(tierswap-recorder recorder.cc)
  target_include_directories(tierswap-recorder PRIVATE ${PROJECT_SOURCE_DIR}/lab)
  target_include_directories(tierswap-recorder SYSTEM PRIVATE ${VALGRIND_INCLUDE_DIRS})
  target_compile_definitions(tierswap-recorder PRIVATE VGA_amd64 VGO_linux VGP_amd64_linux)
  target_compile_options(tierswap-recorder PRIVATE
    -g0 -fno-sanitize=all -fno-exceptions -fno-stack-protector -fno-builtin)
  target_link_options(tierswap-recorder PRIVATE
    -fno-sanitize=all -static -nostdlib -u _start -Wl,--image-base=${valgrind_address})
  target_link_libraries(tierswap-recorder PRIVATE ${VALGRIND_LDFLAGS})
  add_dependencies(tierswap-lab tierswap-recorder)
endif()
