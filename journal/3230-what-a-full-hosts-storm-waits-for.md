# 3230. What a full host's storm waits for

## The problem

`kestrel-full` stalled storming guests 53%, against a target of 10%. `bench` put 32 of all guests' 36 points down to "the outage", and [3140](3140-the-storm-and-the-everyday-after-the-reserve.md) read that as waits for the pool after a node is killed.

**That was wrong. Guests mostly wait for the host's own commits, which queue behind the pool's writes on the one disk.** With the pool's files in memory they stall 8.7%, with the same kill. The scenario as it stands still misses its target, and the data path is unchanged.

## The label

`bench` called every wait of 50 ms or more an outage, from a fault's start until 2 s after its end. The scenario pauses the pool until second 30 and kills a node at 32, so that covered all of the measured time. The label is gone, and such a wait keeps its own causes.

## The runs

All are of processes, on an idle 32-core virtual machine with one virtual disk. Each row is one run, in this order, and the first is of a build that still had the label. In rows 2 to 10 the machine's processors *waited* for real ones for 1 to 8 s. No run was dropped. No page was wrong, lost or refused in rows 2 to 7; for the others I have only the figures below.

| | `kestrel-full` | Storming guests' stall, % | Waits for a frame; for room, points | Swap-out p99.9, ms | Longest wait, ms | Swap-outs, thousands | Bytes for a dirty byte |
|---|---|---|---|---|---|---|---|
| 1 | As it is | 52.7 | | 1,122 | 421 | 386 | 1.91 |
| 2 | As it is | 41.9 | 24.8; 2.1 | 460 | 500 | 442 | 1.72 |
| 3 | **The pool in memory** | **8.7** | 1.4; 2.4 | 410 | 186 | 523 | 1.63 |
| 4 | 32 MiB of demotion in flight, in place of 128 | 34.6 | 15.9; 5.8 | 971 | 295 | 518 | 1.71 |
| 5 | A cushion of 128 MiB, in place of 512 | 52.1 | 28.7; 4.8 | 1,372 | 503 | 397 | 2.02 |
| 6 | A window of 16,384 evictions, in place of 4,096 | 49.7 | 29.0; 1.9 | 1,145 | 558 | 381 | 1.54 |
| 7 | 32 MiB in flight, and the small cushion | 44.4 | 22.0; 5.8 | 631 | 246 | 444 | 1.35 |
| 8 | 32 MiB in flight | 48.2 | 26.8; 3.8 | 649 | 201 | 393 | 1.28 |
| 9 | As it is | 16.1 | 3.9; 5.0 | 668 | 222 | 524 | 1.82 |
| 10 | The pool in memory, and 32 MiB in flight | 9.1 | 3.2; 0.7 | 266 | 165 | 523 | 1.68 |

A wait for a frame is a wait for a commit while local NVM has room. Whatever the pool or the cleaner is late with shows as a wait for room, and that was under 6 points in every run. So timeouts on the dead node, lost credit, the pacer and extents that are not freed cannot together explain the gap. Repair begins only after 10 s of silence, and the node is away for 3.

**The pool in memory is a changed set-up.** Its copies are not durable, and its writes are quicker than a drive's. But the host does all its work and has a disk to itself, as at Kestrel.

A trial build also logged the host's state every 250 ms, in a run that waited for 260 s. As the guests filled the disk, commits took 10 to 20 ms. Once demotion had its 128 MiB in flight, they took 30 to 140 ms and uploads up to 530. At least 244 MiB was ready for records throughout, and the disk was always busy, writing about 400 MB/s.

## Beside the disk's rate

The storm dirties 537 MB a second. With no local room each record is written three times, about 1.7 bytes for a dirty byte, so the one disk must take 900 MB/s (paper). Rows 1 and 2 wrote 510 and 530 MB/s over their 6 s.

That machine's bare disk took 2.9 GB/s in direct writes of 256 KiB, at another moment. **So the scenario gets a fifth of the bare rate, and I did not find out why.** Its files are buffered and synced by nine writers, it has just written over 25 GiB to create and fill them, and this disk's rate [swings fivefold](2901-what-a-storms-tail-waits-for.md).

## What failed

| Guess | Finding |
|---|---|
| With less demotion in flight, commits queue behind less | 35 and 48%, against 16, 42 and 53. `surge` stalled 32.9% against 48.7, but the second waited for 33 s and the first for 1. With the pool in memory it costs nothing: 9.1%, and 0.62% in `surge`. The disk's spread is wider than any gain, so it stays [a patch](3230-less-demotion-in-flight.patch). It passed the unit tests and 200 seeds, and would hold 96 MiB less |
| The demoter wastes the disk by refilling its cushion in mid-storm | No gain in rows 5 and 7 |
| A wider window rides out slow commits | No gain in row 6 |
| The simulator can show it | Each of its nodes has its own disk, and `sim storm` is too small to reach the limit on demotion. It gave the same figures with 32 and 128 MiB |

The scenario without its kill ran only on stolen processors, and gave no figure. So the kill's own share is unknown, beyond being within the 8.7%.

## To repeat it with the pool in memory

    git apply journal/3230-pool-in-memory.patch && make
    POOL_IN=/dev/shm/tierswap-trial build/tierswap bench workloads/kestrel-full.toml
    rm -r /dev/shm/tierswap-trial

That takes 7 GiB more memory. The patch moves every NVM file with "pool" in its path, so `--dir` must not contain that word. The rows above used the same redirection in the trial build.

## The reserve's wear stays

[The reserve of free extents](2900-a-reserve-of-free-extents.md) costs a large disk about a tenth more writes, since free extents hold no swap-cache copies. I tried letting a sweep keep its copies when a twenty-fourth of the extent is free, in place of an eighth.
One host of `servers` ran three ways at once, with the cushion scaled to 24 MiB so that its disk had a reserve. These processes were starved of processors and stalled 35 to 40%, so even the bytes are rough.

| One run | Bytes for a dirty byte | Without demotion | Cleaning, % of the bytes |
|---|---|---|---|
| No reserve | 0.68 | 0.59 | 3 |
| A reserve | 0.89 | 0.76 | 15 |
| A reserve, and sweeps keep more copies | 0.75 | 0.73 | 14 |

Demotion differed by chance, and the rest hardly moved, so the rule stays. Here much of the cost was the cleaner's moves, and not the lost copies. A next attempt should begin there, on a large disk.

## The window's memory is not charged twice

The window's bound is 32 MiB and a sixty-fourth of the host's memory, and 130 MiB at most. That is what the budget [already keeps](2901-what-a-storms-tail-waits-for.md#the-windows-memory) from entitlements, and from loans it keeps 128 MiB and a sixteenth. Snapshots also lower the machine's available memory as they come, and loans follow that. So I did not subtract the bound again. The movers' 160 MiB still have no reserve of their own.
