# An independent review of the new fault path

## The problem

With [a thread for each guest](260-a-thread-for-each-guest.md), four kinds of thread touch a guest's pages, and the simulator interleaves them only where the code says that it may.
Someone who had not written the code read it for races, and tried it on real kernels. The same reader then went through [eviction in batches](263-evicting-in-batches.md), the reuse of space in place, and reads of the pool by a fault thread.

## What was found

| Fault | Effect | Remedy |
|---|---|---|
| One `UFFDIO_COPY` cannot cross from one mapping into the next, and its ENOENT was taken to mean that the guest had gone | Holes counted as resident. The guest hung, and their eviction **saved zeros in their place** | Such a run is split (7fc776d) |
| A thread can go to sleep on a page that has been installed and then unmapped by a scan, since the kernel looks only at the page table | The fault thread left the wake-up to an install that was over, and **the guest hung** | A fault on an arriving page is ignored only while that page is a hole (d289234) |
| The handoff wrote a thread's former affinity back over whatever had been set meanwhile | An operator's pinning was undone | See below (66a0b44) |
| Without real-time priority, the woken guest ran while it was still bound, after 68% of its faults | A thread that it started then kept one core for life | It binds only at that priority |
| A guest at its quota without the pool made its host search for swap-cache copies without a break | The loop used a whole core. It yielded, so no neighbour was blocked | A vain search is followed by a pause (ee4fcea) |
| After a restart an idle guest kept what it had borrowed | A busy neighbour could not borrow | The new controller had just mended it; there is now a test on real processes |
| A start wrote the last commit's sectors back, with their neighbours' bytes, which no checksum covered | A bit that was misread once became permanent | 7fa1dd5 ends that |

The simulator missed the first two, because its kernel had one mapping and never slept late. It now sleeps as the real one does, and a unit test splits the mapping. The search at the quota had been bounded once before, and came back with new code because that repair had no test.

## An operator's pinning

Linux cannot compare and swap an affinity. We changed that of a thread which did nothing but fault 400 times, on a machine with a load average of 250, and counted the changes that were undone.

| Design | Undone | Undone, without real-time priority |
|---|---|---|
| Restore the affinity that was read | 44 | 219 |
| Restore it only if the thread is still bound to that one core | 22 to 25 | 19 to 26 |
| **The same, and never bind a thread that is kept from any of the daemon's cores. Chosen** | None for a pinned thread, which is not touched | The same |

We expected the second design to leave almost nothing. It leaves two windows of about a microsecond, between reading an affinity and setting it, and a guest that only faults is in them often.
The third costs a guest that is pinned to several cores, but fewer than the daemon's, the handoff. A thread that is pinned to one core is served there as before.

What remains is the *first* pinning, with `taskset`, of a running guest that is faulting hard: about one in twenty is undone, so read it back. A cpuset is never exceeded, because the kernel applies it last.
By our reading of Linux 6.2 and later, a thread that was bound does not follow when a cpuset that it shares with the daemon is enlarged. We did not test that.
Only never setting a guest's affinity would end both, at the price that journal 260 gives for plain waking.

## What now checks it

- `tests/data_race_test.py` runs the daemons under ThreadSanitizer, with faults, prefetches, frees, moves, a change of limits and restarts. It found nothing. With the DRAM tier's lock taken out, it fails.
- `tests/old_kernel_test.py` runs the pager's unit tests on Debian 12's Linux 6.1, under emulation. Two of them are new: pages in use must stay while others pass through, and a victim must stay protected while it is unmapped.
- Six more planted bugs break the rules of the direct path. The simulator catches each.
- `tests/guest_limits_test.py` has a guest that restarts smaller, one that waits at its quota, and two that share memory through kills of their daemon.
