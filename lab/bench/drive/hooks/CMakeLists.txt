# What `bench --steady-drive` preloads into each node.
add_library(tierswap-steady-drive MODULE hooks.cc)
target_include_directories(tierswap-steady-drive PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/lab)
target_compile_options(tierswap-steady-drive PRIVATE -fno-sanitize=all)
target_link_options(tierswap-steady-drive PRIVATE -fno-sanitize=all)
add_dependencies(tierswap-lab tierswap-steady-drive)
