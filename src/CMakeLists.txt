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
layer(daemon USES format host/placement io/linux)

# The hypervisor's side of paged memory.
layer(attach USES io/linux)

# The host daemon.
layer(host/placement USES base)
layer(host/swap USES format host/placement io/linux)
layer(host/index USES host/placement journal)
layer(host/pool_client USES host/index registry rpc)
layer(host/store USES host/pool_client host/swap)
layer(host/mover USES host/store)
layer(host/recovery USES host/store)
layer(host/shard USES host/mover host/recovery)
layer(host/pager USES attach host/index host/swap)
layer(host/nbd USES host/swap)
layer(host/daemon USES daemon host/nbd host/pager host/shard)

# The pool node daemon.
layer(pool/store USES journal)
layer(pool/manager USES pool/store registry rpc)
layer(pool/daemon USES daemon pool/manager)

# The supervisor of an etcd member.
layer(etcd USES daemon registry)

# The operator's side.
layer(admin USES daemon etcd host/store pool/manager)
layer(cli USES admin)
layer(cli/commands PROGRAM tierswap USES admin attach cli etcd host/daemon pool/daemon)

# What `tierswap run` loads into QEMU. It shows only its hooks, and no sanitizer can run inside it, so
# it compiles the few shared sources that it needs for itself.
file(GLOB preload_sources CONFIGURE_DEPENDS attach/preload/*.cc attach/*.cc)
list(FILTER preload_sources EXCLUDE REGEX "_(test|fuzz)\\.cc$")
add_library(tierswap-preload MODULE ${preload_sources} base/result.cc base/size.cc)
target_include_directories(tierswap-preload PRIVATE .)
target_compile_options(tierswap-preload PRIVATE -fvisibility=hidden -fno-sanitize=all)
target_link_libraries(tierswap-preload PRIVATE fmt -fno-sanitize=all -Wl,--no-undefined)
add_dependencies(tierswap tierswap-preload)
