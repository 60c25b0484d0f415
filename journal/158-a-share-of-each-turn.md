# A share of each turn of the loop

## The problem

In one run of three, the audit's `flooding_neighbour` saw a VM's median write go from 4 ms to 0.5 s beside two flooding VMs, and a memory guest nearly stop.
The guess was that writes did not wait for room VM by VM. That was wrong. With timers around each wait in `PageWriter`, on a machine with CPU to spare, the flooders waited 170 ms for room and the neighbour 1 ms.
No VM ever waited for a full commit.

The fault appeared once the whole cluster was confined to two cores. Then *every* wait of the neighbour was long: 20 to 50 ms each for the catalog, for room and for the commit. The shard saved only about 120 pages a second.
A profile showed the loop busy with reads. Half of the flood's connections send 8 MiB reads, which we had overlooked.

1. **The loop runs whatever is ready,** so a turn grew with all that the flooders had in flight. A swap-out takes many turns, and so does the cleaning that it waits for.
2. **A read that took 2 s was parked and started again,** even if it was making progress, and the connection's next read took its place. On a fast loop these reads finish, and then wait for a client that takes no replies.
   On a slow loop they never finished, which kept it slow. Checking all their pages for reachability every 100 ms took a sixth of the daemon's time as well.
3. **The queue for room passed one write in each turn,** because each woke the next. Also, the write that found the room used up lost its VM's turn, which could be the same VM every time.

## What we changed

- A VM's disk starts to read at most 16 pages in a turn, and to write at most 16 (`TurnQuota`), however many connections it has.
- A read is checked, and parked, only while it makes no progress.
- One task resumes the waiting writes for as long as there is room, and a VM that finds none keeps its turn.

We mended the queue first, and it left the median where it was. The simulator shows what each part is worth. This is the median of a one-page write beside two VMs that read and two that write, with 20 to 40 µs for each callback:

| 64 KiB chunks in flight for each flooder | 1 | 4 | 64 |
|---|---|---|---|
| Before | 5.8 ms | 21.6 ms | 99.9 ms |
| With the quota | 5.9 ms | 16.9 ms | 17.7 ms |
| And the new queue | 5.3 ms | 14.0 ms | 15.7 ms |

On processes, with the audit's flood, we ran three clusters of each build at once, each on two cores of a machine whose load was about 145, with their data in tmpfs:

| | Before | After |
|---|---|---|
| Median write without the flood | 7 to 9 ms | 8 to 12 ms |
| In the flood's first 5 s | 152 to 380 ms | 58 to 86 ms |
| After 15 s | 61 to 115 ms | 14 to 27 ms |
| 1,024 writes, 32 at a time | 21 to 23 s | 2.1 to 2.7 s |
| Events that the memory guest records in a second, after 15 s (320 to 460 without the flood) | 25 to 54 | 182 to 339 |

On a real disk the gain is not shown. Two runs on a busy machine found none, so someone else measured 9d5a900 (before) and 941c23e (after) alternately, three times each.
The machine was an idle virtual one with four AMD EPYC cores and ext4, and the cluster and its clients were confined to two of the cores. The flood lasted 25 s, and no request failed.

| The neighbour's writes, in each run | Before | After |
|---|---|---|
| Median without the flood | 7.1, 6.9, 11.9 ms | 6.5, 7.6, 6.7 ms |
| Median in the flood | 16.8, 19.3, 16.6 ms | 17.5, 18.9, 14.3 ms |
| Median in its first 5 s | 20.0, 18.2, 17.1 ms | 18.7, 23.8, 17.2 ms |
| Median after 15 s | 16.5, 24.0, 16.6 ms | 15.6, 18.7, 13.8 ms |
| 99th percentile in the flood | 75, 78, 51 ms | 60, 74, 53 ms |
| 1,024 writes, 32 at a time, as the flood goes on | 2.4, 3.1, 3.0 s | 1.8, 2.6, 1.9 s |

The medians differ by less than the runs do. The burst of writes was faster in each pair, by 16 to 37%. The old build did not starve its neighbour on this machine,
so these runs do not test the cure. The evidence for it is still the simulator and the runs in tmpfs.

The quota cost a lone VM nothing that we could measure. In four runs of each build on that machine, fio wrote 1 MiB blocks at 263 to 269 MiB/s before and 306 to 360 after; its reads and 4 KiB writes stayed within the noise.

Two other options were weighed on paper only. Allowing a VM one long read at a time would let a read that waits for the pool hold up local ones, and would not bound a flood of short reads.
Scheduling the loop's callbacks by VM is the complete answer, but every callback would need an owner, so it belongs with a new design of the threads.

## What remains

A neighbour's wait no longer grows with a flooder's depth, but it does grow with the number of flooders. While they keep the local tier full, its write also waits for the cleaner's next extent.
The memory guest's stall still reads 100% on two cores. The quota counts pages and not time, and trims are outside it.
