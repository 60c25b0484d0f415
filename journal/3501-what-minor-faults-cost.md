# Keeping strays from a guest, without paying for minor faults

## The problem

A read through a second mapping fills the holes of a guest's RAM with zeros ([G1](bugs/3500-g1-a-scanner-zeroes-swapped-pages.md)). Only a registration for minor faults keeps Linux from showing those to the guest.

But the pager learns which pages are in use by unmapping them, and Redis takes 1.7 minor faults for each swap-in ([261](261-learning-of-accesses.md)). They are an eighth of the stall of `servers`, and a quarter of that of `vms` ([2964](2964-against-linux-on-the-bare-disk.md)).

## Options

| Option | Result |
|---|---|
| Register every guest for minor faults | Built first. A minor fault took 24 and 30 µs in the median, against 2.6 and 3.5 in the kernel: 5,000 stores in random order, twice in turn, in one process on a crowded virtual machine. On paper that doubles the stall of `servers`, and triples that of `vms`. We had guessed 10 µs. It remains the way of a guest that has no lease |
| **Register only when somebody opens the file, and let a lease hold that `open()` up. Chosen** | The fault path is as it was, but for two bits that an install sets. It leaves two narrow holes, which the bug's page states |
| Let the daemon alone hold the lease | It would cover earlier releases' guests too. But a daemon that is down for 45 s is an ordinary fault, and the scanner would then go on |
| Register whenever the daemon goes away | Linux cannot take one mode off a registration, and unregistering leaves a moment in which holes are filled. So one restart would slow every guest for good |
| Have the lease's signal be SIGSTOP | The kernel would enforce it. But any `open()` would freeze the guest while its daemon is down, and the daemon could continue a guest that an operator had stopped |
| Hear of the `open()` by inotify | Nothing holds the scanner up meanwhile |
| Refuse the `open()` | No mode, seal or attribute stops root from reading. A security module or fanotify could, but not on every host, and not while the daemon is down |
| Track by accessed bits alone | Debian's kernels lack idle page tracking ([2690](2690-tracking-by-accessed-bits.md)) |

All but the first two were judged on paper.

## What the fixes cost together

`tierswap bench workloads/servers.toml`, real processes on one idle virtual machine of 32 AMD cores and one NUMA node. Release 0.4.0 and this release ran in turn, three times each. No page was wrong, lost or refused.

| | 0.4.0 | With the lease, and all other fixes |
|---|---|---|
| Mean stall, % | 1.41, 1.33, 4.92 | 1.51, 1.43, 1.76 |
| The worst guest's, % | 2.95, 2.87, 9.87 | 3.04, 2.99, 3.69 |
| A minor fault, µs | 4.17, 4.18, 5.46 | 4.43, 4.25, 5.01 |
| Installing a page, µs | 12.9, 12.8, 23.2 | 14.2, 13.8, 16.0 |
| The processors' waits for real ones, s | 0.3, 1.2, 242 | 0.6, 0.8, 5.7 |

In both quiet pairs the stall rose by 0.1 points, or 7%, and an install by about 1 µs. Which fix costs that has not been measured, nor has a host with two nodes or a guest without a lease.

## What surprised us

Linux refuses a write lease on the descriptor that `memfd_create()` returns, since it does not count that as a writer. The same file, opened again through `/proc`, gets one.

A sweep over unmapped pages, as by a migration, would take one round trip for each. So the fault thread maps ahead of an ascending run, by half of its length.
