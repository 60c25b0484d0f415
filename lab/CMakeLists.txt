# The laboratory: what checks and measures the product. No part of it is linked into `tierswap`.

# Guests that replay traces, the checks of what they saw, and the recording of new traces.
layer(replay USES attach format)
layer(kvm USES replay)
layer(check USES replay)
layer(record USES daemon replay)
pkg_check_modules(NBD REQUIRED IMPORTED_TARGET libnbd)
target_link_libraries(replay PUBLIC PkgConfig::NBD)

# The simulator: the product's logic on simulated clocks, disks and networks.
layer(sim USES admin host/pager host/shard pool/manager)
layer(sim/faults USES sim)
layer(sim/run USES sim/faults)
layer(sim/scale USES sim)
layer(sim/space USES sim)

# The benchmark: real processes, on one machine (local) or on many (parts).
layer(bench USES admin/setup check host/store kvm)
layer(bench/drive USES bench cli/cluster)
layer(bench/faults USES bench cli/cluster)
layer(bench/peers USES bench)
layer(bench/report USES bench)
layer(bench/local USES bench/drive bench/faults bench/peers bench/report host/shard)
layer(bench/parts USES bench/report)
schema_library(part_schemas bench/parts)
target_link_libraries(part_schemas PUBLIC schemas)
target_link_libraries(bench_parts PUBLIC part_schemas)

# The load of hundreds of hosts on real pool nodes.
layer(fleet USES bench/report cli/cluster host/shard)

# The model of a host on which placement policies are compared.
layer(model USES bench host/pager)

layer(commands PROGRAM tierswap-lab USES bench/local bench/parts cli fleet model record sim/run sim/scale sim/space)
add_subdirectory(bench/drive/hooks)
add_subdirectory(record/qemu)
add_subdirectory(record/tool)
add_subdirectory(live)
