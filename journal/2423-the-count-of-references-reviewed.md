# The count of references, reviewed

## The problem

The pager evicts a page once a BPF program has found [no other reference to it](bugs/1595-n1595-a-real-time-thread-stalls-every-eviction.md). That program reads the kernel's own structures, so any mistake in it loses a store without a sign. This page lists what it must get right, and what a review of its first version found. No store was seen lost by that version.

| Rule | The first version | Now |
|---|---|---|
| Protect, then count, then read | Kept. The streamer reads again after its count | The same |
| One load takes both counts, or an unmapping between two could hide a reference | Kept. A kernel in which they share no word fails the trial | The same |
| One extra reference is never excused as a core's list, since `/proc/PID/mem` takes just one too | Kept | The same |
| A page counts only if it names this file and this number | **Missing** | Checked |
| The program passes nothing that it has not counted | **An empty slot, a short tree and a swap entry passed** | All are unknown. `lseek` must confirm a hole. A swapped-out victim is read back, and counted |
| The search is chosen once, and reported | **A failed load was tried again at each attach, on the loop,** and the fallback was silent | Chosen at the start, logged, and shown by `status`. A shortage fails the start, and chooses nothing |

A swap entry does have no pin on today's kernels, since reclaim skips a page with a reference. But then any odd word would pass on a kernel that lays its tree out in another way, and the trial cannot make a swap entry to find that out.

A large guest still waits for no drain of the cores' lists. The few victims on them stay for one more lap. Only an unknown page that is present now causes a drain too, since one that comes back from the kernel's swap always joins a list.

The program's file declares `Dual MIT/GPL`, since Linux lets only a program with terms that fit the GPL read its memory. No other file declares a licence.

## The race

| Test | With no search | Counting | Moving |
|---|---|---|---|
| `PinnedStore.RacesWithEvictions`: 200 calls of `process_vm_writev` on pages that come and go | Lost a store in 5 runs of 5, on 7.3 | Passed on 7.3 (20 runs of 20), and on 6.1 and 6.12 | Passed on 7.3, 6.1 and 6.12 |
| `UnderKvm.test_a_debuggers_stores_outlast_evictions`: a held call, and then free ones, beside a Linux guest that churns | 378 of 512 pages lost their store, on 6.12 | Passed on 6.1 and 6.12 | Not run |

6.1 and 6.12 are Debian's kernels, under emulation, and so is their KVM. Neither arm64 nor a kernel that is really locked down was tried.
