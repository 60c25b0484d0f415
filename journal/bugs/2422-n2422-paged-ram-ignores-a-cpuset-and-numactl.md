# N2422: Paged RAM ignores a guest's cpuset, and `numactl`

It is fixed.

## How it showed

On an emulated Linux 6.1 with two nodes, a guest's `cpuset.mems` allowed only node 1. All 8,192 of its pages were on node 0, where the daemon ran. `numactl --membind` was ignored likewise. libvirt's `<numatune>` mode `restrictive` relies on the cpuset alone.

## Cause

A thread of the daemon makes each page, with `UFFDIO_COPY`. Linux places it by the file's policy, or else by that thread's policy and cpuset. Only QEMU's `host-nodes=` gave the file one.

## Fix

- **A cpuset** can change at any time, and `/proc/PID/status` shows it. So the daemon reads it there, at most every 100 ms and only while it installs pages. If it is narrower than the daemon's own, the installing thread prefers those nodes for the call (`host/pager/guest_cpuset.h`). This covers guests that are running already.
- **A policy** belongs to the guest's thread, which alone can ask for it. So the guest gives it to the file as it makes its RAM. `host-nodes=` still replaces it for a block. A running guest gets this at its next start or migration.

| Option, on paper | Why not |
|---|---|
| Make the cpuset the file's policy too | It would outlast a change such as `virsh numatune`, and a later daemon could not tell it from the hypervisor's own |
| Read the policy from `/proc/PID/numa_maps` | That walks the page tables of each mapping that it prints, and shows a file's policy in the thread's place |
| Put the installing threads into the guest's cgroup | The loop and the workers install for every guest |

## What failed

Both were first made strict, with `MPOL_BIND`. An independent tester (a model) then had a guest borrow more than its node had free: 224 MiB beside 170, on the emulated 6.1. Linux killed QEMU, although the other node had 1 GiB. So both are now `MPOL_PREFERRED_MANY`, and pages spill when the nodes have no free memory, even if cached files could have been dropped.
Left to try: bounding loans by each node's room, as cgroups bound them ([N2442](2442-n2442-a-loan-gets-a-guest-killed-by-its-cgroup.md)). Strictness would then be safe. QEMU's own `policy=bind` is strict today, and has that risk.

## Limits and cost

The cpuset is that of the guest's main thread, so one that differs by vCPU needs `host-nodes=`. A file's policy takes precedence over the cpuset, so a `--preferred` node that is full can still spill outside it. The daemon's own cpuset must allow the guest's nodes.

A confined guest pays three more system calls for each install. That was not timed, since only the emulated machine has two nodes. With one node there is none.

## Test

`Placement.test_new_and_returning_pages_follow_the_guests_cpuset` in `tests/kernels`, and `GuestPolicy.ThatOfNumactlPlacesEveryPage`. Both failed before the fix.
