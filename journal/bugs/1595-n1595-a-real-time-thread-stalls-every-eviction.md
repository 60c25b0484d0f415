# N1595: A busy real-time thread stalls every eviction

Found by an independent tester (a model) of the fix for [K1](1301-k1-pinned-stores.md), which caused it. It is fixed, **except where the daemon cannot use BPF.**

## How it showed

On an emulated Linux 6.1, a `SCHED_FIFO` thread spun on a core that neither the daemon nor its guest used. The guest then waited 1.0 to 1.4 s for single pages. With `sched_rt_runtime_us` at -1, it got no page beyond its limit in 30 s, in three runs of three. 0.2.0 was not held up.

## Cause

The search for pins calls `mbind`, which waits until a kernel worker on each core has drained that core's lists of pages. The real-time thread keeps that worker from running. No stack was taken, but the test passes where the daemon may not search for pins.

## Fix

The daemon reads each victim's count of references, and moves nothing (`host/pager/reference_counter.h`). A BPF program looks the page up in the memfd's tree, and subtracts the references of the file and its mappings. It is attached to nothing, and runs only within the daemon's own system call. A page with any other reference stays resident.

A reference that is taken just after the count cannot store. The page is write-protected before it is counted, so a new pin for writing faults, and that cancels or outwaits the eviction. Linux's lockless pin takes its reference first and then checks the page table again, so it is either counted or backs out.

The program depends on names of the kernel's fields, which libbpf looks up. So the daemon tries it first: a page must show no other reference, and then exactly one while a pipe holds it. That held on Linux 6.1, 6.12 and 7.3. [A later review](../2423-the-count-of-references-reviewed.md) made it stricter.

Each core also keeps references to the last pages that it has added or used. Those stay resident until a later try. Only a guest with under 1 MiB resident for each core could run out of victims that way. For it the lists are drained on a thread apart, for which an eviction waits 100 ms at most.

## What is open

A kernel without BTF, or one whose lockdown forbids reading its memory, still has its pages moved, and so has this bug. `status` reports such a host as `SLOW_EVICTIONS`. The other choices there are to refuse paged RAM, or to lose stores.

On paper: if such a drain for a small guest is held up for ever, the daemon goes on paging, but cannot exit until the real-time thread yields.

## What failed

No plain system call will do. The sources of Linux 6.1 and 6.12 were searched for each test of a page's references in `mm/*.c` and `fs/*.c`. These concern a page of a memfd. They were read, and not tried.

| Test | Why not |
|---|---|
| A move, by `mbind`, `move_pages` or `migrate_pages` | Each drains every core's lists first |
| A collapse, or the split of a huge page | The first drains them too. The second works once, and only on a huge page |
| Reclaim, by `MADV_PAGEOUT` | Without swap, a page stays whether or not it is pinned. With swap, a guest's RAM would reach the host's disk |
| `F_SEAL_WRITE` | It covers the whole file for good |
| Stealing a pipe's page | Only FUSE and virtio consoles ask for that, and the page must have left the memfd. A crash would then lose a late store |
| `MADV_PAGEOUT` of a page that a pipe holds, which leaves it active only if it is pinned | Reclaim may deactivate it before it is looked at, and it misses `/proc/PID/mem` |

| Other idea, on paper | Why not |
|---|---|
| Keep the old frame after the punch, and recover a late store | The guest may have the page back by then, in another frame. It would read the old contents after the writer's call had returned |
| Search only while something could hold a pin | No process's state shows another's `process_vm_writev`. A probe on that call would slow the whole machine, and miss [KVM's pins](1314-k14-guests-of-the-first-release.md) |
| Refuse pins | A mapping that refuses them, as secret memory does, refuses KVM too. Protection keys do not bind another process, and root may trace any |

## Test

`PinnedStores.test_evictions_go_on_beside_a_busy_real_time_thread` failed before the fix. `test_they_do_so_without_btf_too` is expected to fail. `ReferenceCounterTest` covers each depth of the tree, a device's pin, and mappings that come and go. It also runs on 6.1.

## Cost

The daemon needs libbpf, and starts about 70 ms later (measured once, under strace). One system call for each victim replaces a copy of it.

## The storm, measured again

Commits c7a19e5d and 250c20eb ran in turn, three times each, as processes on one idle machine of 32 cores. So these figures cover every fix between them. No page was wrong, lost or refused.

| | c7a19e5d | 250c20eb |
|---|---|---|
| `surge`, mean stall | 20.9, 22.9, 33.1% | 21.1, 15.6, 41.0% |
| `surge`, millions of swap-outs | 2.35, 2.24, 1.77 | 2.34, 2.58, 1.42 |
| `servers`, mean stall | 1.37, 1.36, 1.32% | 1.45, 1.35, 1.35% |
| `servers`, median swap-out | 3.8, 3.5, 3.8 ms | 4.7, 4.5, 4.7 ms |
| `servers`, CPU | 70, 69, 67 s | 81, 74, 75 s |

The fall to a third is gone. The storm varies too much to rule out a smaller cost.
