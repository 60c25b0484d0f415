# The plugin behind workloads/programs/record-vm. No sanitizer can run inside QEMU.
add_library(vm-recorder MODULE plugin.cc)
target_compile_options(vm-recorder PRIVATE -fno-sanitize=all)
target_link_options(vm-recorder PRIVATE -fno-sanitize=all)
add_dependencies(tierswap-lab vm-recorder)
