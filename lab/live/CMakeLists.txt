# What `bench-live` runs, in build/live. These use nothing of the product, so one set of them can
# measure any build. A sanitizer would replace jemalloc, so they are never built with one.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/live)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/live)
include_directories(${PROJECT_SOURCE_DIR}/lab)
add_compile_options(-fno-sanitize=all)
add_link_options(-fno-sanitize=all)

add_executable(live-client client.cc)
target_link_libraries(live-client PRIVATE fmt)
add_library(live-server OBJECT server.cc)
add_executable(live-chase chase_server.cc)
target_link_libraries(live-chase PRIVATE live-server)
add_executable(live-sqlite sqlite_server.cc)
target_link_libraries(live-sqlite PRIVATE live-server sqlite3 jemalloc)
add_library(live-heap MODULE heap.cc)
add_custom_target(live-programs DEPENDS live-chase live-client live-sqlite live-heap)
