# N2664: A loan gets a guest with `policy=bind` killed

It is fixed.

## How it showed

[N2422](2422-n2422-paged-ram-ignores-a-cpuset-and-numactl.md) found that Linux kills a guest that is strictly bound to a node and borrows more than that node has. The manual asked for a `--max`.

## Cause

Loans knew nothing of NUMA nodes.

## Fix

The nodes that a guest is bound to are now an enclosure, as its cgroups are: see [journal 2661](../2661-what-else-bounds-a-loan.md). A minimum that does not fit its nodes is still granted.

## Test

`Placement.test_a_guest_that_is_bound_to_a_node_borrows_only_what_that_node_has` in `tests/kernels`. A guest of 320 MiB fills its RAM on a node with 288 MiB free. It passed on an emulated Linux 6.12, and was not run without the fix.
