# Why nearly full tiers collapse

`squeezed` needs 69% of its space, yet its guests stall almost all the time and swap-outs are refused. The daemons are nearly idle, so we expected a slow circle of waits:
writers for the cleaner, the cleaner for the pool, and the pool for a compactor that cannot keep up. That was wrong in its last step. There are two separate faults.

1. **The pool fills with copies of pages that are resident in their guests, and nothing ever drops them.** They count as live, so the compactor has nothing to do. This is a deadlock, and it causes the stall and the refusals of `squeezed`.
2. **Free space ends up in the wrong tier.** Hosts demote until the pool refuses, whatever room they have themselves. This remains when the first fault is removed, and at 78% full it costs 11 bytes of NVM for each dirty byte.

## Method

    tierswap bench workloads/squeezed.toml --json squeezed.json

We instrumented 36422d7 to classify every byte of each NVM file once a second, to count writes by cause, and to time waits. Switches turned single causes off. **None of that code was kept.**
Sizes are in MiB, summed over the nodes, with both copies counted in the pool. They are means or totals from 21 to 68 s after the first swap-out. Stall and bytes per dirty byte are the benchmark's own.
Each figure is a single run on a quiet VM with 32 cores, unless it is marked *busy*. Busy runs shared a machine with a load of 50 to 90, so their stall is left out and their rates are rough.

At 80f2025, `squeezed` stalled 81%, refused 256 swap-outs and wrote 153 bytes for each dirty byte. At 36422d7 it is worse: in three runs of three (two of them busy) some guests had not finished warming when the run was ended, after two to four minutes, so there is no report.
We did not look for the change that did this. It has less room than before, because the journal is mirrored.

## Where the space is in `squeezed`

| | Local, as it is | Pool, as it is | Local, with no pool copy of a resident page | Pool, likewise |
|---|---|---|---|---|
| Pages that are not resident | 140.2 | 303.9 | 117.0 | 394.6 |
| **Copies of resident pages** | 1.3 | **143.0** | 18.7 | 0.6 |
| Garbage | 0.0 | **0.6** | 0.7 | 27.1 |
| Rounding to sectors, extents and blocks | 0.7 | 20.6 | 2.0 | 19.4 |
| Segment summaries | | 2.6 | | 2.5 |
| Journal, with the room kept back for it | 16.5 | 9.9 | 15.8 | 10.0 |
| Pool nodes' reserve | | 31.4 | | 31.4 |
| Free, or in open extents | 1.4 | 0.2 | 5.9 | 25.6 |
| Size | 160 | 512 | 160 | 512 |

Fixed costs take 11% of local NVM and 13% of the pool. A host of 80 MiB gives 8 MiB to its journal. The running system also stores 314 MiB of pages, not the 288 that the limits imply, presumably because pagers keep some frames vacant.

## The deadlock

The `heat` policy keeps a page's stored copy when the guest faults it in, because the cleaner drops such copies at no cost. But the cleaner sees only local NVM. A pool copy dies when its page is
written again or freed, or when the VM reaches its quota. The compactor takes it for live, and even moves it. So the pool tends to hold every page that was ever demoted, and the space needed
follows the guests' whole memory (768 MiB here), not the part that is swapped out.

| Seconds (*busy*) | 10 | 15 | 20 | 30 | 68 |
|---|---|---|---|---|---|
| Local: needed; resident copies | 116; 24 | 126; 11 | 139; 1 | 140; 1 | 140; 1 |
| Pool: needed; resident copies | 220; 29 | 353; 92 | 322; 125 | 299; 148 | 297; 149 |
| Pool: room | 202 | 1 | 0 | 0 | 0 |
| Share of the time that writers wait for room | 0% | 1% | 87% | 93% | 100% |

Once the pool is full, every fault from it makes things worse. The fetched page keeps its pool space, and the victim that makes way for it needs local space. The cleaner drops its resident copies until none is left. Then:

- Writers wait for local room. They did so for all 47 s, and 581 were refused. All their waits for catalogs came to 0.1 s a host, and for commits 0.4 s.
- The cleaner waits for the pool. It had 3,499 uploads refused and none accepted.
- The pool waits for garbage. Each compactor slept for 46.9 s with nothing to compact.
- Garbage comes only from overwriting a pool page, which needs local room.

The wear is a symptom. With the pool closed, the cleaner accepts an extent that frees a 64th of itself, so it rewrote 296 MiB to admit 2 MiB of swap-outs. The hosts' journals and padding took 11 MiB more,
the pool's journals 66 MiB, and pool nodes stored 29 MiB for which no host counted a demotion. The bytes per dirty byte are so high because the divisor is nearly zero.

## Switching causes off

| `squeezed` | Outcome | Resident copies in the pool | NVM bytes per dirty byte |
|---|---|---|---|
| As it is | Never warms up | 143 | |
| **A pool copy is dropped when its page becomes resident** | **Stall 0.86%, none refused, longest wait 10 ms** | 1 | 3.3 |
| The same, and no promotion | Stall 0.83%, none refused | 1 | 3.3 |
| Dropped only if the pool is tight at that moment (*busy*) | None refused | 19 | 4.6, against 3.6 and 5.2 for two busy runs of always dropping |
| No promotion (*busy*) | Never warms up | 163 | |
| The 200 ms pauses of uploads and compaction cut to 2 and 10 ms (*busy*) | Never warms up, and cleans 2.6 times as much | 154 | |
| `--policy naive`, which keeps no copies (*busy*) | None refused | 1 | 5.7 |
| `naive`, made to keep copies (*busy*) | Never warms up | 150 | |
| As it is, with pool nodes of 160 MiB: 60% full (*busy*) | 211 refused | 245 | 30 |
| With 192 MiB: 53% full (*busy*) | 152 refused | 338 | 12 |

Keeping the copies is both necessary and sufficient: `heat` runs without them, and `naive` deadlocks with them. `pingpong` stalled 1.07 to 1.46% on a like machine, so dropping them removes all of the added stall.

The remaining 3.3 bytes are 1.35 of swap-outs, 1.17 of demotion, 0.20 of cleaning, 0.20 of compaction, 0.14 of the hosts' journals and padding, and 0.19 of the pool's journals.
So about a third of a byte rewrites unchanged pages whose copy was dropped. Writers and these drops together wait 137 s a host for catalogs, beside writers' 184 s for commits.

## The second fault: uneven hosts of 1 GiB

Two hosts have 1 GiB of NVM and 32 MiB of DRAM each, and four pool nodes 512 MiB each. One host has 16 warm guests and the other 9. Each guest has 256 MiB of random bytes, 160 MiB of them resident,
and writes 1,000 pages a second, chosen uniformly. That is 78% full, and the lighter host's 864 MiB would fit on its own disk. The run lasts 70 s, with 20 s of warm-up.

| | As it is | No pool copy of a resident page |
|---|---|---|
| Stall; longest wait; refused | 49%; 7.8 s; 0 | 22%; 0.1 s; 0 |
| NVM bytes per dirty byte | 7.1 | 11.3 |
| Local: needed; resident copies; garbage; free | 1,692; 165; 1; 41 | 1,569; **273**; 1; **57** |
| Pool: needed; resident copies; garbage; free | 1,485; 380; 1; 1 | 1,739; 1; **120**; **4** |
| Written: swap-outs; cleaning; demotion; compaction | 880; 4,950; 13; 3 | 1,338; 3,503; 853; **7,794** |
| Of the cleaning, done while the pool was refusing | 99% | 91% |
| Of 47 s, on the average host: writers wait for room; uploads pause; the compactor works | 18; 35; 0 | 1; 23; 40 |

As it is, this is the first fault again. In a busy run, the heavy host's writers waited for 34 s of 47 and the light host's never, while the light host held 212 MiB of the pool and 125 MiB of resident copies on its own disk.

Without pool copies the waiting for room ends, but the wear grows. A host demotes by its own occupancy and cleaning cost, and learns the pool's price only from a refusal. So the local tiers keep 330 MiB that could be reclaimed, 16% of their size,
while the pool runs with 6% of garbage. There the compactor wrote 7,794 MiB to free 858, or 9 bytes for each. It also worked for most of the time, one batch after another, and half of that went on reading segments back and publishing catalogs.

A quarter of the compactions were meant to even out the nodes, and we guessed that those were the waste. Switching them off changed nothing (22%, 11.5). Short pauses left the wear as high (12.3, *busy*), and `naive` wrote as much (12.3, *busy*).
`packed` shows both faults (*busy*): the pool had 235 MiB of resident copies and 3 MiB of room, and 5,555 MiB was cleaned and 2,063 compacted for 421 demoted.

Two things are not proved. No experiment moved the free space to the pool, so the second fault rests on the accounts alone. And the remaining 22% of stall is not waiting for room, but we have no run with a roomy pool to say how much of it the moves cause.

## What this says about the designs

| Design | Evidence |
|---|---|
| Drop copies of resident pages, in the pool too | Proved, and needed first. Such a copy must be reclaimable wherever it lies, and reclaiming it must need no local data space. Dropping all at once is enough for `squeezed`'s stall, but rewrites unchanged pages and takes a catalog. Dropping them on demand was not built |
| One budget for local NVM and the pool | Strongly supported by the accounts, and not tried. It must span hosts: a light host has to leave the pool, or take pages back, when a heavy one needs it. A refusal comes too late to serve as the signal |
| A pool node reclaims dead records itself | It does nothing for the deadlock, where there is no garbage. After that, compaction is 53% of all bytes written on the uneven hosts, and 6% in `squeezed`. Copying within a node would save the network and the catalogs, but would write as much. Only reusing the holes in place saves the writes |
| Reuse holes when cleaning is dear | Cleaning is 78% of the bytes written on the uneven hosts as they are, and 24% without pool copies; their 880 to 1,338 MiB of swap-outs are at most 7,300 pages a second. It would bound the wear, but not end the deadlock. Nearly all local holes are resident copies, not garbage, so those must count as holes. Not tried |
| Separate data by lifetime | It cannot help uniform overwrites, which is the worst case here. In `squeezed`, once it runs, cleaning and compaction are only 0.4 bytes of 3.3, and demotion is 1.17. Choosing better what to demote offers more there. Not tried |
| Strict priority for demand faults | It plays no part in the deadlock, where the disks and the network are nearly idle. It may explain the remaining 22%. Not measured |
| Other thresholds, shorter pauses, no promotion | The last two were tried, and neither helps. No threshold can find garbage that does not exist |

Fixed costs need a design too. With 13% of the pool and 11% of a small host gone before the first page, files that are 85% full would leave 2 to 4% for garbage, and 90% could not be stored at all.

## What was done at once

A deadlock could not wait for the redesign. A page that becomes resident now loses its pool copy if less than a fifth of the pool is free. Roomier pools keep their copies, and so behave as before.
In one run on a shared machine, `squeezed` then stalled 0.57%, refused nothing and wrote 3.6 bytes for each dirty byte.
This is no cure. Copies that were kept before the pool became tight still cannot be reclaimed, and the second fault is untouched.
