# 4200. The longest waits when the pool is the limit

## The problem

In `overload` a guest had waited 1.5 and 1.9 s, and the swap-outs' p99.9 was 3 s. In `kestrel-full` most of the stall had been put down to the killed pool node. Neither had been traced.

A scratch build timed each commit, wait for room, permit, put and catalog. Figures are of processes on a shared machine, one run each unless more are given. *Steady* is the benchmark's stand-in drive, one for each node.

## The waits were not the pool's

| `overload`, 0.4.0 | Longest wait, ms | Swap-out p99.9; longest, ms | Hosts' commits: p99; longest, ms | Flooding guests' stall: mean; worst, % |
|---|---|---|---|---|
| One real disk for 40 nodes | 427 | 1,372; 1,872 | 105; 412 | 57.9; 58.5 |
| Steady | 58 | 345; 520 | 5; 39 | 40.0; 40.5 |
| Steady, `--limits capped`, on a machine of its own | 112, 103, 147 | 516, 501, 487 | | 41, 35, 39 |

The longest wait is about the longest commit of a host's own drive, which is shared with 39 other nodes. No run here had a wait of over a second, so that the earlier ones were slower commits still is an inference. With a drive for each node 0.4.0 already meets the target, and nothing was refused.

## The swap-outs queued at the pacer

The pacer gave a guest 1,200 to 2,500 pages a second, while it had 700 to 1,000 victims in flight. The eviction window counted all spare room, and a second rule narrows it only after 200 ms of unbroken waiting. That rule comes too late for the first victims, and lapses whenever a commit takes over 75 ms.

While the demoter is far behind, the window now counts only ready room, and of the paced part only what passes in four intervals.

| The window counts | `overload`, steady: swap-out p99.9; longest, ms | `kestrel-full` at 50 MB/s: p99; longest, ms |
|---|---|---|
| Spare room | 345; 520 | 841; 1,027 |
| Spare room, less seven eighths of the paced part | 183; 320 | 794; 1,230 |
| **Ready room, less the same,** with [the window of uploads](4202-a-window-of-uploads-for-each-host.md) | See below | 158; 731 |

The second row was a wrong guess for large disks: there 70 MiB were spare, in gaps that no record fits, and 12 were ready. In `overload` the two are nearly the same. That run of it was the noisier one, with twice the bystanders' stall, and had a longest wait of 94 ms. After the first seconds its longest swap-outs were 250 ms, against 105.

The last row was not timed alone. Its one run of `overload` shared the cores with a load of 65. It refused nothing, and its longest wait was 689 ms, with a p99.9 of 434.

## A killed node costs nothing

In `kestrel-full`, steady, three of 797 puts failed at the kill, and went to other nodes at once. The longest wait of the run was 96 ms. The waits for room were all in the storm's first half second, before the first segments had left.

A node that falls silent is different, since no connection breaks. By the code, a refill could ask it for a permit until the idle connection for uploads had noticed, which takes up to 2 s. Permits and refills now stop waiting once it misses a ping on the other connection, if two nodes answer. In simulation a busy host then asks another node within 0.32 s. The refills' part showed no clear gain: in a pool that the loss leaves too small, writes waited 0.5 to 2.3 s with it and 1.3 to 2.7 without (four seeds), and uploads were being refused.

## What stands in the way

- A write of which a part has been stored goes behind its guest's newer writes. In one trace the last 3 pages of a batch took 283 ms, and later batches 30 to 60. Ordering a VM's waiting writes by their versions should end that, and was not tried.
- A host that gets 10 MB/s cannot have swap-outs of 50 ms while two batches of 64 pages are in flight, since they are 50 ms of its rate.
- When the host's cores are saturated, `CopyPacer` takes its slow pings for a slow link. During the final check of a run, a copy seemed to take 13 ms, and waited 430.
