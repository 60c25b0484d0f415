# N1595: A busy real-time thread stalls every eviction

Found by an independent tester (a model) of the fix for [K1](1301-k1-pinned-stores.md), which caused it. **Open.**

## How it showed

On an emulated Linux 6.1, a `SCHED_FIFO` thread spun on a core that neither the daemon nor its guest used. The guest then waited 1.0 to 1.4 s for single pages. With `sched_rt_runtime_us` at -1, it got no page beyond its limit in 30 s, in three runs of three. 0.2.0 was not held up.

## Cause

The search for pins calls `mbind`, which waits until a kernel worker on each core has drained that core's lists of pages. The real-time thread keeps that worker from running. No stack was taken, but the test passes where the daemon may not search for pins.

## Why the fix for K1 stays

K1 silently lost stores. This costs only time, and only on a host with such a thread.

## The fix left to try

No system call will do. The sources of Linux 6.1 and 6.12 were searched for each test of a page's references in `mm/*.c` and `fs/*.c`. These concern a page of a memfd. They were read, and not tried.

| Test | Why not |
|---|---|
| A move, by `mbind`, `move_pages` or `migrate_pages` | Each drains every core's lists first |
| A collapse, or the split of a huge page | The first drains them too. The second works once, and only on a huge page |
| Reclaim, by `MADV_PAGEOUT` | Without swap, a page stays whether or not it is pinned. With swap, a guest's RAM would reach the host's disk |
| `F_SEAL_WRITE` | It covers the whole file for good |
| Stealing a pipe's page | Only FUSE and virtio consoles ask for that, and the page must have left the memfd. A crash would then lose a late store |

Two ways are left, and both tie the daemon to the kernel's internals. A BPF program could read a frame's count of references. Or a probe could count the calls of `process_vm_writev` that are under way, so that the search is skipped while there is none. That would miss other pins, such as [KVM's](1314-k14-guests-of-the-first-release.md).

## Test

`pinned_store_test.PinnedStores.test_evictions_go_on_beside_a_busy_real_time_thread` is expected to fail. It passes with an ordinary thread.
