# 449. Housekeeping cores, and warm cores that lost

## The problem

After [474](474-a-fault-step-by-step.md), a fault of `servers` took 160 µs, and no step stood out. A profile of the fault thread suggested why: it runs some hundred functions once each, and their code is cold.
So we tried to serve all of a host's faults on a core that stays awake, and to take other work off the cores where faults are served.

## Method

Designs took turns of 197 ms within a run, on an otherwise idle 32-core AMD EPYC VM of family 25. Means leave out waits of over 3 ms.
On the first machine every step took 1.5 to 2 times as long as in 474, decompression included. So compare figures only within a column.

| `servers` there, µs | Share | All | Delivery | Lookup | Prefetcher | `pread` | Asking, moving | Latency, binding | Decrypting | zstd | Copy | After it | Wake-up |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| One local page, on the fault thread's core | 42% | 191 | 30 | 13 | 11 | 14 | 9 | 20 | 12 | 23 | 13 | 9 | 37 |
| The same, and the guest is brought back | 12% | 411 | 109 | 18 | 15 | 18 | 2 | 34 | 16 | 28 | 20 | 14 | 136 |
| The same, and the fault thread moves | 5% | 558 | 118 | 21 | 16 | 20 | 175 | 31 | 24 | 30 | 19 | 18 | 84 |
| With up to three prefetches | 12% | 328 | 63 | 16 | 18 | 23 | 25 | 26 | 20 | 42 | 20 | 16 | 60 |

A tenth of the faults went to the pool, and took 918 µs. Of those, 139 were the send, 185 until the node had the request, 139 its work, 141 until the fault thread woke, and 56 to take the answer.
A fifth of all faults waited over 50 µs for a core after their page was there, for 290 µs on average.

## Lost: home cores

All of a host's fault threads were bound to one or two cores. Each cell has the mean local fault, its delivery and its wake-up, in µs.

| | `servers` | `vms` |
|---|---|---|
| **As it is** | 247; 42; 51 | 156; 20; 33 |
| Always bring the guest back, wherever the fault thread is | 238; 47; 65 | 185; 26; 60 |
| Bring it to one home core | 338; 100; 125 | 319; 42; 182 |
| To one of two | 297; 76; 97 | 238; 31; 113 |
| To one that a `SCHED_IDLE` thread keeps awake | 378; 99; 167 | 391; 42; 255 |
| To one of two such | 316; 60; 145 | 318; 31; 190 |
| Serve on one such, and wake the guest unbound, during the read | 326; 89; 139 | 342; 63; 190 |
| An ordinary thread keeps it awake, and the guest is woken on any other | 391; 120; 148 | 389; 77; 203 |

The work did get quicker, by up to a quarter: lookup, prefetcher, read, decryption and zstd fell from 72 to 51 µs. But both waits grew by far more, probably because faults queue behind each other, and guests behind the threads that an awake core attracts.
On four cores of another machine, two awake cores had cut the median from 142 to 87 µs. Once again, few cores did not predict many.

## Small gains that were not kept

| | Without; with, µs | Why not |
|---|---|---|
| A polling thread runs the prefetcher, and loads what it wants | 280; 258. On `vms` 173; 156 | Its turns had 4 and 8% more faults, which fits prefetches that come too late |
| The same thread looks every 200 µs | 285; 259. On `vms` 164; 164 | Again 4% more faults on `servers`. That leaves about 3% of its stall, for 4,000 wake-ups a second |
| Copying records from a mapping of the NVM file | 263; 245, and in another run 317; 311. On `vms` 292; 297 | A read error becomes a signal, and direct I/O gains nothing |
| A pool node spins through the added latency, with no turn of its loop | 867; 828 for a pool fault. On `vms` 953; 939 | Under 1% of stall, and the thread's other reads would wait |

To keep more pages local, we also tried to pack them harder. On the six samples of `servers`, zstd at level 6 saves 2 to 4% of the bytes for three times the work.
Grouping the bytes of each word, or their differences, saves at most 1%, even when it is chosen for each page.

## Kept

**Housekeeping cores.** The shard's loop, its workers and its I/O threads outrank the guests, and run for up to a millisecond. They now stay on the last four of the daemon's cores, if it has 16 or more.
They get every core back within 200 ms once those four are 75% busy, or the daemon uses 2.5 cores. So a storm has only four for that long, and a host with busy cores is left as it was.

On the first machine a prototype took the mean fault of `servers` from 312 to 290 µs, its p99 from 1,741 to 1,551, and its wake-up from 67 to 54. Confining the pool nodes' threads likewise gained nothing.
These VMs boot with `sched_vcpu_pack=15`. A scheduler that prefers idle cores will gain less.

The finished code then took turns on a second machine, which was as fast as that of 474. Its conditions held at every sample of these runs. Each cell has the mean fault, its median and its p99, in µs.

| | Without | With |
|---|---|---|
| `servers` | 159; 107; 760 | 152; 106; 655 |
| `servers` again | 152; 106; 710 | 146; 104; 608 |
| `vms` | 153; 80; 1,164 | 144; 77; 982 |
| `vms`, without faults from the pool | 105; 74; 680 | 102; 71; 679 |
| Twelve busy guests of `servers`, through a software KVM | 266; 256; 557 | 262; 253; 562 |

So a fault of `servers` gains 4%, and its p99 a seventh. The other rows are within the noise. Whole runs of the two builds were not compared, and the run of `surge` gave no figure in the time allowed.
On an overloaded machine, no thread was seen confined.

**Fewer checks of the fault thread's load.** A check takes two system calls, and came every 20 ms, which for most guests of `servers` was at about every other fault. It now also waits for eight faults.
No gain shows: 120.3 became 122.5 µs in one run, and 121.6 became 119.6 in the other. The whole step takes under 2.

## Promising, and not built

Real-time priority for a pool node's urgent threads shortens a fault from the pool. On the second machine its mean and p99 fell from 411 and 1,207 µs to 376 and 779 on `servers`,
and from 489 and 2,436 to 397 and 1,209 on `vms`. That is one run each, and about 2 and 6% of their stall. These nodes share their cores with the guests, as a real pool does not.
An overloaded node's readers could then starve its loop, so they would have to give the priority up when busy, as a fault thread does.

## Where the rest goes

In the first run on the second machine, `servers` stalled 1.43%, with housekeeping cores for half of the time. That is 183 µs of waiting for each fault that reached the pager.

| | Share of faults | Each, µs | For each fault, µs |
|---|---|---|---|
| The quickest usual case, charged to every fault | All | 92 | 92 |
| A fault from the pool takes more | 12% | 311 | 38 |
| So does one from another core than its fault thread's | 20% | About 100 | 20 |
| One that also loads prefetches, or wakes the loop or a worker | 19% | About 35 | 6 |
| Minor faults | 4.6 for each | 4.1 | 19 |
| Slow faults that the pager never got | | | 5 |
| Waits of over 3 ms | | | 3 |

The 92 µs are delivery 15, lookup 5, prefetcher 4.5, `pread` 6, the added latency with the binding 16, decryption 6, zstd 14, the copy 7, work after it 4, and the wake-up 14.
Half of 0.1.0's stall would allow about 105 µs in all. The first row and the minor faults alone take more, so that aim needs fewer misses too.
Through KVM, faults that the pager never got were 61% of the waiting. [451](451-leaving-hot-pages-mapped.md) remains the lead for those, and was not tried again.
