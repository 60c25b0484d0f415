# 2902 Where one host's storm spends its time

The figures are from processes on an idle 32-core virtual machine with one virtual disk, one run each. [2900](2900-a-reserve-of-free-extents.md) and [2901](2901-what-a-storms-tail-waits-for.md) describe the runs. The rate is Kestrel's, 131,000 pages a second, but the storms last 20 s and 3.75 s in place of 60.

## The time, beside the limit

The guests set the pace, so the least time is the trace's own, and stall is the share beyond it. The limit of the disk is what it took in its slow and its usual seconds. That of the processor is 15.8 µs a page for a local eviction ([2840](2840-what-the-work-on-storms-and-the-pool-gains.md)), or 2.1 cores.

| | `surge` | `surge`, the pool in memory (a changed set-up) | `kestrel` | `kestrel-aged`, after 75 s (changed) |
|---|---|---|---|---|
| Storming guests' stall, % | 8, and up to 44 on stolen processors | 0.6 | 4.4 to 4.9 | 8.9 to 9.5 |
| The worst guest's, % | 9.4 | 4.3, a bystander | 5.8 | 11.4 |
| Swap-out median; p99.9; longest, ms | 8; 631; 655 | 7; 24; 36 | 5; 60; 73 | 9; 119; 141 |
| Bytes for a dirty byte | 2.09 | 2.10 | 0.59 | 0.84 |
| Offered to the disk, MB/s (paper) | 1,120 | 405 | 320 | 450 |
| The disk takes, MB/s | 260 to 390 in slow seconds; usually 1,000 to 3,300 | The same | The same | The same |
| The daemon's and the pool's µs a page | 63 + 17 | 60 + 17 | 66 + 6 | 75 + 10 |

The daemon's time includes etcd's, and its work for the bystanders. The guests start together and are treated alike, so there is no long tail among them: the worst storming guest stalls about a quarter more than the mean.

## What guests wait for

In points of all guests' stall.

| | `surge` | The pool in memory | `kestrel` | `kestrel-aged` |
|---|---|---|---|---|
| In all | 7.1 | 0.8 | 3.4 | 8.0 |
| A vacant frame, which is the disk | 4.1 | Under 0.1 | 0.7 | 4.3 |
| Room on local NVM, which is the pool's writes to that disk | 1.9 | Under 0.1 | Under 0.1 | Under 0.1 |
| First touches | 0.6 | 0.5 | 2.4 | 3.3 |

With the pool in memory, the daemon took 7.2 cores. Its loop ran 76% of the time and each of the two threads for uploads 55%, none waited for a core more than 2%, and the disk was busy 28%.

## What stands in the way

1. **In `surge`, the shared disk.** It is offered 1.1 GB/s, and has seconds of a third of that. Without the pool on it, the stall and the swap-outs meet their targets. Nothing that the host does to its own writes can close that gap.
2. **In `kestrel`, first touches,** which are seven tenths of the stall. They are served by the workers that also compress real pages ([2600](2600-storms-in-kestrels-proportions.md)).
3. **In `kestrel-aged`, the reserve's size.** It holds two thirds of this storm, which is a tenth of its disk. A larger one costs wear, or swap-ins from the pool.
4. **Next, the loop.** At 76% with everything demoted, it would end at about 170,000 pages a second (paper), so twice Kestrel's rate needs local room.

A pool on other machines, a real drive and guests of Kestrel's size have not been measured with this storm.
