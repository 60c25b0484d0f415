# 2600 Storms in Kestrel's proportions

## The problem

`surge` has local NVM for a tenth of its storm, pages that are half random, and victims that are neighbours. Kestrel's storm is a twelfth of its NVM, and its pages are real. So `surge` mostly measures demotion into a pool on the same disk, and hides what compression and scattered victims cost.

## What was built

| | Kestrel | `kestrel` |
|---|---|---|
| Guests; pages a second | 30; 131,000 | The same |
| Local NVM | 160 GiB | 10 GiB |
| Each guest swaps out | 1 GiB in 60 s | 64 MiB in 3.75 s |
| Each guest's resident memory | 10 GiB | 128 MiB, which is a fifth of the proportion |
| The DRAM tier | 16 GiB | 100 MiB, so that it takes none of the storm |
| The pool | Shared with 399 hosts, on its own disks | This host's alone, on this host's disk |

The rate is not scaled, since it is what loads the host. Nor are pauses of the disk, or the time that it takes to notice a failure. They weigh sixteen times too much, and one pause can decide a run.

- **Scattered victims.** `scatter_seed` would scatter the first touches too. Each would then be a fault of its own, which alone is about 4% of stall (paper), and is not what a booting guest does. So `old_data` writes the resident pages in a random order, and the storm's new pages come in order.
- **96% full.** No setting makes a host run that full beside a roomy pool, so `kestrel-full` pauses the pool during the fill. A run showed 96% at the storm's start.
- **An aged host.** The fill of `kestrel` leaves all spare room in free extents. A host that has run for an hour has it in gaps, which [matters](2601-spending-free-extents-in-a-storm.md). `kestrel-aged` overwrites a third of the fill at random first.
- **`--bare-disk`** sets direct I/O and no added latency for any scenario. Peers have neither the page cache nor added latency, so that is the fair match.

The first version had 12 GiB of pool. Making and deleting files took longer than the run, so the pools now have what they need.

## What they showed at once

With real pages a swap-out cost the daemon 45 to 66 µs on a busy machine, and zstd was the largest part. In a traced run of `kestrel-full` on an idle 32-core VM, a batch waited 9 ms in the median for one of the eight workers. Guests' first touches wait in the same queue, and were 9 points of stall.
A comment had said that eight workers can pack more than one loop can store, and [488](488-pacing-a-storm.md) gained nothing from sixteen. Both were true only of the cheap pages of `surge`. A daemon now starts a worker for every other core, up to 16. The last one to sleep is woken first, so the others cost nothing while the load is light. That change was not timed alone.
