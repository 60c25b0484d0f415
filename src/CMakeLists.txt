# The product, from the bottom up.

# What both daemons share.
schema_library(schemas format)
layer(base)
layer(io USES base)
layer(io/linux USES io)
layer(format USES base)
layer(journal USES format io)
layer(rpc USES format io)
layer(registry USES journal)
layer(daemon USES io/linux registry)
layer(api USES io/linux registry)
layer(advice USES api)

# The hypervisor's side of paged memory.
layer(attach USES io/linux)
layer(launch USES attach daemon)
layer(launch/emulator PROGRAM tierswap-qemu USES launch)

# The host daemon.
layer(host/placement USES base)
layer(host/lease USES io)
layer(host/swap USES format host/lease host/placement io/linux)
layer(host/index USES host/placement journal)
layer(host/pool_client USES host/index registry rpc)
layer(host/ledger USES host/lease host/pool_client host/swap)
layer(host/store USES host/ledger host/swap)
layer(host/mover USES host/store)
layer(host/recovery USES host/store)
layer(host/shard USES host/mover host/recovery host/swap)
layer(host/pager USES attach host/swap)
layer(host/nbd USES attach host/swap)
layer(host/config USES daemon host/swap)
layer(host/daemon USES advice host/config host/nbd host/pager host/shard launch)

# The pager's BPF program, as a list of bytes for reference_counter.cc.
set(counter ${CMAKE_BINARY_DIR}/generated/reference_counter.bpf)
add_custom_command(OUTPUT ${counter}.inc DEPENDS host/pager/reference_counter.bpf.c VERBATIM
  COMMAND ${CMAKE_CXX_COMPILER} -x c --target=bpf -O2 -g -Wall -Werror -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=
          -isystem /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${CMAKE_CURRENT_SOURCE_DIR}/host/pager/reference_counter.bpf.c -o ${counter}.o
  COMMAND od -An -v -tu1 ${counter}.o | sed -E "s/[0-9]+/&,/g" > ${counter}.inc)
target_sources(host_pager PRIVATE ${counter}.inc)
target_link_libraries(host_pager PRIVATE bpf)

# The pool node daemon.
layer(pool/store USES journal)
layer(pool/owners USES pool/store registry)
layer(pool/membership USES pool/store registry rpc)
layer(pool/witness USES pool/membership pool/owners)
layer(pool/repair USES pool/membership pool/owners)
layer(pool/manager USES pool/repair pool/witness)
layer(pool/config USES daemon)
layer(pool/daemon USES pool/config pool/manager)

# The operator's side: a client for a running cluster, its keys and configs, and its sizing.
layer(admin USES api host/config rpc)
layer(admin/setup USES admin pool/config)
layer(admin/forecast USES host/mover pool/repair)

# Estimates how far unpaged guests could be overcommitted.
layer(assess USES attach host/placement)

# The optional supervisor of an etcd member. Only the command line may use it.
layer(etcd USES daemon)
schema_library(etcd_schemas etcd)
target_link_libraries(etcd PRIVATE etcd_schemas)
layer(etcd/cli USES admin/setup cli etcd)

# The command line. cli/cluster makes clusters: on many machines (`init`), or on this one (`up`).
layer(cli USES daemon)
layer(cli/cluster USES attach etcd/cli host/swap)
layer(cli/commands PROGRAM tierswap USES admin/forecast assess cli/cluster host/daemon pool/daemon)

# What `tierswap run` loads into QEMU. It shows only its hooks, and no sanitizer can run inside it, so
# it compiles the few shared sources that it needs for itself.
file(GLOB preload_sources CONFIGURE_DEPENDS attach/preload/*.cc attach/*.cc)
list(FILTER preload_sources EXCLUDE REGEX "_(test|fuzz)\\.cc$")
add_library(tierswap-preload MODULE ${preload_sources} base/result.cc base/size.cc)
target_include_directories(tierswap-preload PRIVATE .)
target_compile_options(tierswap-preload PRIVATE -fvisibility=hidden -fno-sanitize=all)
target_link_libraries(tierswap-preload PRIVATE fmt uring -fno-sanitize=all -Wl,--no-undefined)
add_dependencies(tierswap tierswap-preload tierswap-qemu)
