# 432. Where the stall goes

The first figures from the split of [431](431-stall-by-cause.md). They are of `tierswap bench workloads/NAME.toml` on an idle 32-core AMD EPYC VM, with memory guests and fixed limits.
b1ef083c is 0.1.0 with fixes and the stamps, and no work on speed. The two builds took turns. No page was wrong, lost or refused.

## Stall

| Mean; worst guest, % | 0.1.0 | b1ef083c |
|---|---|---|
| `servers` | 1.74; 3.5 | 1.80; 3.8 |
| | 1.63; 3.3 | 1.67; 3.4 |
| | 1.92; 3.8 | 2.06; 4.3 |
| `vms` | 0.72; 2.2 | 0.66; 2.0 |
| | 0.76; 2.5 | 1.04; 3.8 |
| `vms-flash` | Not run | 1.75; 8.9 |

On `servers` the later build was 3 to 8% worse in each pair, which is less than the runs of one build differ. Three runs cannot tell that from no cost, nor the stamps' part of it from the fixes'.
In the worse run of `vms`, the machine's own processors waited 21 s for their host over that turn, against 1 to 7 s in the others.

## Its causes

Each cell has the share of the stall, and the mean time of that step in µs. They are from the first run of each.

| Cause | `servers` | `vms` | `vms-flash` |
|---|---|---|---|
| Faults that reach the pager, a second | 5,180 | 1,100 | 2,460 |
| Trapping, and waking the fault thread | 13.0%; 27 | 8.6%; 15 | 7.3%; 16 |
| Finding the page, choosing prefetches | 5.0%; 10 | 3.7%; 7 | 3.5%; 7 |
| Moving to the guest's core | 12.5%; 26 | 5.2%; 9 | 3.8%; 8 |
| Reading local NVM | 7.1%; 18 | 7.0%; 16 | 28.5%; 86 |
| Reading the pool | 12.1%; 330 | 18.3%; 371 | 14.9%; 608 |
| Decompressing | 7.2%; 15 | 6.5%; 12 | 5.6%; 12 |
| Installing the page | 13.1%; 27 | 12.6%; 23 | 11.3%; 24 |
| The fault thread's work after that | 3.4%; 7 | 2.6%; 5 | 2.4%; 5 |
| Waking the guest, and getting its core | 13.4%; 28 | 10.6%; 19 | 11.7%; 25 |
| Minor faults, as from access tracking | 9.6%; 4.5 | 19.8%; 2.9 | 7.1%; 3.2 |
| Slow faults that the pager never got | 3.2%; 140 | 3.3%; 131 | 1.7%; 144 |
| Waiting for a prefetch in flight | 0.2%; 288 | 1.3%; 319 | 1.5%; 481 |
| Waiting for a frame | Under 0.2% | 0.2%; 121 | Under 0.2% |

The shares of `servers` were within 1.6 points over its three runs. In the second run of `vms` the pool took 26%, and minor faults 15%.

- Two of the three suspects were wrong guesses. Frames and prefetches in flight are under 2% of the stall.
- No one part dominates. Delivery, lookup, handoff, installing, the work after it and the wake-up cost 126 µs a fault on `servers`, and 60% of its stall, before a byte is read.
- A pool read costs 18 to 24 times a local one. It is 8 to 9% of the faults of `servers` and `vms`.
- Installing includes binding the guest's thread to its core, as well as the kernel's copy.

## A pointer chase

`lab/live/bench-live --programs chase --cores idle --turns 5 --keys 300000`, once, at b1ef083c: 7,731 requests a second in 276 MiB, against 11,945 unpaged in 433 MiB of huge pages.
That is 1.55 times the time. Every answer was right. `chase-spare` gave no figure within the time that it was allowed.

`vms-waking`, the held-out scenarios, and `steady` with swap disks were not run.

## What all the fixes cost

`servers` on the same kind of machine, three runs of each in turn. 93e5e120 has every fix, the read-back from the device and the stamps.

| Mean stall, % | | | | Median |
|---|---|---|---|---|
| 0.1.0 | 1.56 | 1.58 | 1.62 | 1.58 |
| 93e5e120 | 1.64 | 1.66 | 1.84 | 1.66 |

That is 5% more, and outside the range of 0.1.0. The processors waited longer for their host in two of the later build's runs (10 and 9 s, against 1 to 6), but not in the first, which was also 5% worse. The cost was not split among the changes.
