# 465. Pool nodes grant turns to upload

## The problem

`workloads/overload.toml` refused swap-outs with no fault and beside free room ([429](429-a-pool-that-is-the-limit.md)). Each of 36 hosts kept 32 MiB in flight, which is
several seconds of the pool's work. Pings and catalogs waited behind that, so busy nodes counted as dead, and uploads were sent again.

`src/host/shard/pool_overload_test.cc` shows it in the simulator: 32 hosts offer ten times what four nodes take in. Without permits, **nothing at all** is stored after the first two seconds.

## Options on paper

| Option | Why not |
|---|---|
| Longer timeouts for pings | The queue grows with the number of hosts, and a dead node would be noticed later |
| A congestion window on each host, driven by delay | It needs no protocol. But a host cannot tell a queue from a disk with slow syncs unless it knows the shortest round trip, which it never sees under load. And its floor is one segment for each host, so the queue still grows with the hosts |
| A rate in each grant | The node must estimate its own capacity, and a grant is up to 10 s old when a storm begins |
| **A permit for each upload** | Chosen. The floor belongs to the node, so the queue does not depend on the hosts. It costs a round trip for each segment, which also finds a silent node before 2 MiB are sent to it |

A node has a window for each partner, so a slow partner blocks no other. The host asks only the first node, so it never holds one permit while it waits for another.

## Who goes next

The simulator, 6 s, with the nodes' intake as the limit. "Of the best" is the share of what the nodes could take in.

| Design | Of the best | Pages of the slowest and the fastest host | Longest wait, s | The same when a node loses power; is paused |
|---|---|---|---|---|
| No permits, but a budget for hedges | 0.00 | 0; 0 | Over 7.7 | Over 7.7 |
| The host names the pair. Whoever has waited longest goes first | 0.95 | 956; 2,501 | 0.57 | 1.39; 1.50 |
| And a host leaves a pair at which it had to queue | 0.94 | 1,057; 3,027 | 0.56 | 1.40; 1.32 |
| The node chooses the partner. Whoever has lately uploaded least goes first | 0.95 | 1,390; 1,506 | 0.59 | 1.53; 1.11 |
| And a node that does not answer requests for permits comes last | | | | 1.92; 0.93 |
| **And lateness is ignored in a busy pool, and the node's wait has jitter** | 0.95 | 1,390; 1,506 | 0.60 | 0.92; 0.87 |

The last design does 0.71 of the best with one node of four dead, and 0.74 with one disk ten times slower. With the disks as the limit it does 0.93, against 0.81 and waits of 3.9 s without permits.
The two unfair designs were edited away before any commit.

## Wrong guesses

- That first come, first served is fair. Twelve pairs made twelve short queues, and a host that found an empty one stayed there.
- That the waits beside a dead node were the time to notice it. The longest came four seconds later. An upload to the dead node was still open, so its healthy partner counted as late, and that host had one pair left.
  The trace also suggested that its requests had fallen into step with that pair's window.

## On processes

`overload`, one run each on 12 cores of a shared machine. No page was wrong or lost.

| | Refused | Longest wait of a guest | Swap-out p99; longest | Demoted, both copies | All NVM writes | Grant p99 |
|---|---|---|---|---|---|---|
| Before | 84 | 2.59 s | 6.9 s; 15.4 s | 6.8 GiB | 26 GiB | 200 ms |
| The fourth design | 0 | 1.12 s | 1.8 s; 5.2 s | 8.4 GiB | 21 GiB | 60 ms |

The swap-outs of 5 s were probably victims that a wide eviction window had let in just before the room ran out. That window now narrows with the spare room.

With that too, an idle 32-core VM refused nothing in `overload` and `overload-faults`. The flooding guests stalled 73.2% on average and 73.6% at worst, the longest waits were 1.52 and 1.44 s, and the longest swap-outs 2.6 and 1.9 s.
But there the one disk of all 40 nodes was the limit, at about 430 MB/s, and the hosts' own commits took up to 0.95 s.
