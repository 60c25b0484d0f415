# 2901 What a storm's tail waits for

## The problem

Nearly every run of `surge` had swap-outs of 0.4 to 0.7 s, and those decided its stall ([2840](2840-what-the-work-on-storms-and-the-pool-gains.md)). They were put down to pauses of the disk, without proof. All figures here are from processes on an idle 32-core virtual machine, one run each, unless they say otherwise.

## The disk alone

`fio` ran nine writers of 1 MiB, each on a file of 1 GiB, for 12 to 15 s. A script read the device's counters every 4 ms.

| | MB/s in single seconds | Times at which writes waited 80 ms and none ended |
|---|---|---|
| New files, buffered, `fdatasync` after each write | 600 to 3,300 | None |
| The same files again | 1,100 to 3,500 or more | None |
| Direct, with those syncs | 1,000 to 1,500 | None |
| Direct, without syncs | 1,100 to 3,200 | None |
| Buffered with syncs, held to 400 MB/s | 400 | None |

So the disk does not pause. **Its rate swings fivefold from one second to another,** and `surge` needs 1,100 MB/s in every second. A run of `kestrel` with a swap-out of 281 ms had no such pause either.
Unwritten extents are not the cause, since a node writes out its whole file before it starts. Nor is ext4's journal: the development machine's file system, which is made from the same image, has none.

## Where the host's writer sleeps

A second script took the kernel's stack of any thread of the daemon that slept for 120 ms. It counted 27 such sleeps in a run of `surge` with a swap-out of 735 ms, set-up included, and printed the last ones.

| Sleep, ms | In | The device meanwhile | Requests in flight at the end |
|---|---|---|---|
| 235 | `fdatasync`, for its own pages to be written | 65 MiB, or 290 MB/s | 49 |
| 205 | The block layer's throttle of buffered writes | 77 MiB, or 390 MB/s | 3 |
| 194 | `fdatasync`, as above | 48 MiB, or 260 MB/s | 28 |

The device went on working, at a quarter to a third of what was offered, and the host's commit queued with the writes of eight pool nodes. A swap-out waits for the commit under way and then for its own, which is four syncs. So a slow second looks like a pause of 0.7 s.
Why the device has slow seconds cannot be seen from inside the machine.

## The host without that disk

A trial build put the pool's files in `/dev/shm`, and left the host's on the disk. **That is a changed set-up:** the pool's copies are not durable, and its writes are quicker than a drive's. But the host does all its work, and has a disk to itself, as at Kestrel.

| `surge` | Storming guests' stall, % | Swap-out median; p99.9; longest, ms | Bystanders' fault p99, ms | The disk, MB/s |
|---|---|---|---|---|
| As it is, without the pacer (two runs) | 8; 44, on stolen processors | 8; 631; 655, and 47; 668; 673 | 1.3; 2.8 | 973; 535 |
| The pool in memory | **0.6** | 7; 24; 36 | 0.8 to 1.0 | 405 |
| The pool in memory, with the first pacer ([2725](2725-pacing-copies-on-a-hosts-link.md)) | 21 to 26 | 11; 335; 695 | 1.3 | 247 |

So a host demotes the whole storm within the targets, and what fails them is the one disk.

## Riding it out

A growing guest had vacant frames for 0.4 s, and 1,792 at most. It now has them for 0.7 s, up to 3,584. In simulation, a guest that grows as Kestrel's do waited 141 ms in a pause of 500, and now under 20.
The bounds for small guests stay: one frame for each 32 pages touched, beyond 1,024, and an eighth of the limit. So the guests of `surge` and `kestrel`, which are far smaller than Kestrel's, gain little, and the change was not timed on processes.

A trial lifted those bounds too, to 0.8 s, one frame for each 8 pages, and a quarter of the limit. `surge` then stalled 10 to 11%, which is within its usual spread. No headroom covers a disk that is too slow for seconds. And each guest of `servers` would have ended its start with a fifth of its frames emptied for nothing (paper). So that was dropped.

## Writing fewer bytes

A storm's pages could go to the pool without the local write. On paper:

| | Today | Straight to the pool |
|---|---|---|
| Bytes for a dirty byte in `surge` | 2.1 | 1.5 |
| What the one disk must take, MB/s | 1,100 | 780, still twice its slow seconds |
| What a host's own disk must take, MB/s | 400 | Almost nothing, but 400 was no limit |
| A swap-out waits for | Two local syncs | A full segment, a permit, two nodes' syncs, a catalog on the witnesses, and a local commit |
| A slow or lost pool node is felt | Once local room is gone | By every swap-out in flight |

It would need a second way to acknowledge a page, with a fallback to the first. It would help only where the host shares a disk with its pool, and would not meet the target even there. It was not built. [The reserve](2900-a-reserve-of-free-extents.md) removes the other two writes from the storm instead.

## The window's memory

The window of evictions widens with the measured syncs ([2602](2602-the-window-and-the-headroom.md)), and its snapshots could take 130 MiB on any host. The memory budget keeps 32 MiB and a sixty-fourth of the machine from entitlements. The first covers the plain window, and the widening is now bounded by the second. That changes nothing on a host with 6 GiB.
To charge the snapshots to the DRAM tier as they come was rejected on paper: a storm would empty a small tier, on the loop, just when both are needed. The extents that the movers hold, up to 160 MiB, are still not charged.
