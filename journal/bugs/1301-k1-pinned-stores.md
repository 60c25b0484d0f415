# K1: An eviction loses what another process writes into a guest's RAM

Found by the benchmark of migrations: see [492](../492-streaming-a-guest-past-its-hypervisor.md).

## How it showed

With no fault, 303 of 32,000 stores that a process made with `process_vm_writev` were lost.

## Cause

That call pins the pages first, and copies later. Write protection stops only new pins. So the pager saved a page and punched it out, and the store then went to a frame that was no longer the guest's.

## Fix

The daemon now [reads each page's count of references](1595-n1595-a-real-time-thread-stalls-every-eviction.md), with `CAP_BPF` and `CAP_PERFMON`. This page describes the first fix, which remains for kernels that do not allow that.

No system call shows pins, but Linux will not move a page that has an extra reference. `mbind` with `MPOL_MF_MOVE_ALL` moves each page that is on none of the nodes that it is given (`do_mbind` in `mm/mempolicy.c` inverts the mask). Given none, it moves every page, even on a machine with one node.

So the pager protects a batch of victims, maps them, and has them moved (`host/pager/pin_finder.h`). A page whose frame has changed had no pin, and it can get no new one for writing without a fault. Only then is it read. Any other victim stays resident, and is tried again later. The streamer does the same before it drops a page of zeros that had been writable.

This closes the race, and does not narrow it: a pin may last for any time. It needs nothing of the guest, so it covers guests that earlier releases started.

The daemon needs `CAP_SYS_NICE` for the move, `CAP_SYS_ADMIN` to see frames' numbers, and a kernel with NUMA. The packaged unit has both capabilities. A daemon that can neither count nor move [evicts nothing, and refuses new paged guests](2420-n2420-a-daemon-that-cannot-find-pins-loses-stores.md). Its swap disks work.

## Test

- `PinnedStore.OutlastsAnEviction` holds the call up between its pin and its copy. With the check off, for lack of `CAP_SYS_NICE`, it failed 10 of 10 times. `pinned_store_test` also runs it on Debian's 6.1.
- `pinned_store_test` fills a real QEMU's RAM from another process. On 0.2.0, 1,897 of 8,192 pages were wrong, and now none is.

`test_a_daemon_that_cannot_find_pins_pages_no_qemu` covers the refusal.

`PinFinderTest` holds a pin on a streamed page, which fails with the check off. It also shows that evicted pages stay bound to their NUMA node.

## Cost

Each victim is copied once more, and each batch makes the kernel drain every core's lists of pages. With a load of 26 on 32 cores, the median call took 1.1 ms for one page, 0.9 ms for 16 and 1.8 ms for 256.

`workloads/demo.toml`, on processes, in alternating runs on a machine that was busy with other work:

| | Before | After |
|---|---|---|
| Mean stall, % | 2.26, 2.50, 2.89 | 2.57, 2.51, 3.01 |
| Worst stall, % | 8.7, 9.0, 9.4 | 9.2, 8.6, 9.8 |
| Median swap-out, ms | 3.5, 3.9, 4.9 | 7.3, 7.7, 8.7 |
| Daemons' processor time, s | 12.4, 13.1, 10.5 | 11.6, 12.2, 11.4 |

The kernel makes those drains one at a time, and [a storm pays much more](../1700-what-the-fixes-after-0-2-0-cost.md). A busy real-time thread holds them up: see [N1595](1595-n1595-a-real-time-thread-stalls-every-eviction.md).

Pinned pages keep their frames, which hung tiny guests: see [N2085](2085-n2085-a-large-outside-read-hangs-a-tiny-guest.md).

## What failed

| Option | Why not |
|---|---|
| `MPOL_MF_MOVE`, which needs no privilege | Tried. It passes over a page that the guest maps too, and reports success although the page is pinned |
| `MPOL_MF_STRICT`, in place of comparing frames | Tried, and it reports a pin. But it does not say which page, and it is ignored with the default policy. Another policy would replace the guest's binding to a node |
| Both of those, after the guest has unmapped the page | On paper. Linux 6.1 silently passes over a page that compaction is trying to move, so success proves nothing. And a stopped guest unmaps nothing |
| The counters `nr_foll_pin_*` in `/proc/vmstat` | On paper. They are for the whole machine, and each core holds its latest changes back |
| `F_SEAL_WRITE`, which waits for pins (`mm/memfd.c`) | On paper. It covers the whole file for good, and is refused while that is mapped for writing |
| Hold the page in a pipe, and compare it after the punch | On paper. Nothing says when the last pin has gone |
| Make QEMU not dumpable | On paper. Root still gets in, and a daemon of the same user could no longer read the guest's page table |
