# N1595: A busy real-time thread stalls every eviction

Found by an independent tester (a model) of the fix for [K1](1301-k1-pinned-stores.md), which caused it. **Open.**

## How it showed

On an emulated Linux 6.1, a `SCHED_FIFO` thread spun on a core that neither the daemon nor its guest used. The guest then waited 1.0 to 1.4 s for single pages. With `sched_rt_runtime_us` at -1, it got no page beyond its limit in 30 s, in three runs of three. 0.2.0 was not held up.

## Cause

The search for pins calls `mbind`, which waits until a kernel worker on each core has drained that core's lists of pages. The real-time thread keeps that worker from running. No stack was taken, but the test passes where the daemon may not search for pins.

## Why the fix for K1 stays

K1 silently lost stores. This costs only time, and only on a host with such a thread.

## The fix left to try

`move_pages` drains the lists in the same way, and K1's page lists the other ways that failed. A search could be skipped for a guest that no other process can reach, if the daemon could know that.

## Test

`pinned_store_test.PinnedStores.test_evictions_go_on_beside_a_busy_real_time_thread` is expected to fail. It passes with an ordinary thread.
