# 449. Housekeeping cores, and warm cores that lost

## The problem

After [474](474-a-fault-step-by-step.md), a fault of `servers` took 160 µs, and no step stood out. A profile of the fault thread suggested why: it runs some hundred functions once each, and their code is cold.
So we tried to serve all of a host's faults on a core that stays awake, and to take other work off the cores where faults are served.

## Method

Designs took turns of 197 ms within a run, on an otherwise idle 32-core AMD EPYC VM of family 25. Means leave out waits of over 3 ms. The code is in the commit "Let housekeeping cores, home cores and other fault paths take turns".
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

**Fewer checks of the fault thread's load.** A check takes two system calls, and came every 20 ms, which for most guests of `servers` was at about every other fault. It now also waits for eight faults.
