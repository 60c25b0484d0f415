# 484. A pool node's links and reads

## The problem

After [460](460-a-pool-nodes-threads.md), a node stored 0.8 GB/s. With 50 hosts, its read p99 was 2 ms and its busiest thread 62% busy. Eight senders closed the link between two nodes.

Figures are from an idle 32-core AMD VM. Ranges are of three runs. Intake was measured for 3 s, and the fleet for 5 s.

## Bounding relays

| Option | Result |
|---|---|
| A window in `Peer`, which answers open | Not built. Heartbeats would queue behind it, and two nodes that mend each other's copies could block each other |
| A window in `Peer`, which arrivals open | Not built. The queue would move to the partner, which refuses beyond 128 MiB |
| **A put waits in the first node, before any check, while 32 MiB are on their way to its partner** | Chosen. It also caps the permits' window, which had no upper bound |

## Intake

`tierswap bench intake --segment 2MiB --senders 8`, with two nodes on one disk that takes 3.1 to 3.9 GB/s. Each takes four cores.

| | GB/s a node | Read p99 meanwhile |
|---|---|---|
| Bounded relays. The gain over 460 comes with the eight senders, in place of four | 1.10 to 1.15 | 2.6 to 2.8 ms |
| And TLS in batches of 256 KiB, with real-time threads for reads (another series, whose first row was 1.01 to 1.11) | 0.82, 1.12, 1.20 | 0.24 to 0.25 ms |
| **Such batches only for sending, real-time reads, and a segment that keeps its buffer from arrival to relay** | 1.20 to 1.25 | 0.22 to 0.24 ms |
| The same with three nodes, once | 0.94 | 0.30 ms |
| The first row with `nvm_direct` | 0.56 to 0.60 | 11 to 15 ms |

On tmpfs, in a build that allowed it, the first row stored 1.09 to 1.13. The batches made that 1.20 to 1.24, and huge pages with slower purging in jemalloc 1.18 to 1.24. The latter was left out, since its cost in memory was not measured.

The chosen row is 69 to 79% of the disk, short of the 80% that we want. The limit is the two threads of the one link, which are 82 to 88% busy at 1.4 ns a byte. AES-GCM needs 0.35 of that. The loop is 20% busy, and the file's writer 42%.
Eight nodes have seven links each, and the writer would then stop at about 2.9 GB/s (paper).

A wrong guess: that two copies fewer would take a fifth off those threads. That change was not timed alone, and it adds nothing measurable to what the batches gained on tmpfs.

Blocks that point into the request were not built. Their copy is about a tenth of the bulk threads' samples, but on none of the two that limit. This kernel has no TLS. Two links for each pair would help only small pools.

## Reads

An emulated host's read also waits for a loop that it shares with four others. So each generator now has a *probe*, which repeats a few reads as a fault thread makes them: on its own connection, with real-time priority.

`tierswap bench fleet --hosts 100 --pool-nodes 2 --pool-cores 12`. All work was done.

| Threads for reads | Probe p99 | Hosts' read p99 | Busiest thread | Cores a node | The loop waits for a core |
|---|---|---|---|---|---|
| Three | 0.97 to 1.3 ms | 2.4 to 2.7 ms | 62 to 64% | 3.1 | 5 to 6% |
| Three, real-time (another series, with an ordinary probe) | 1.3 to 1.4 ms, against 1.3 to 1.5 | 2.1 to 2.4 ms | 65% | 3.0 | 8 to 11% |
| **Six, real-time** | 0.52 to 0.69 ms | 2.1 to 2.6 ms | 41 to 42% | 3.4 to 3.5 | 30 to 32% |

A read now costs 92 µs in place of 74, probably because fewer share a wake-up.

Single runs of the chosen design, with all nodes on the same 12 cores. No page was wrong, lost or refused.

| | Done | Probe p99 | Hosts' read p99 | The loop runs; waits |
|---|---|---|---|---|
| Beside repair: 100 hosts, `--pool-nodes 3 --kill-at 0 --warmup 11` | 0.999 | 1.1 ms | 5.3 ms | 53%; 41% |
| Beside refills: 100 hosts, two nodes of 1,900 MiB | 0.61 | 0.89 ms | 3.2 ms | 49%; 42% |
| 150 hosts, three nodes | 0.998 | 1.1 ms | 546 ms | 34%; 58% |
| 200 hosts of 16 MiB, four nodes | 0.55 | 49 ms | 67 ms | 19%; 81% |

All reads were done, so what is missing is changed pages. Beside refills the cause is not known, and the earlier design was not run there.

**The price is that reads now go before the loop.** A node gives real-time priority to at most half as many threads as it has cores. But four nodes that share 12 cores have 24, and their loops starve.
With ordinary threads, four nodes on ten cores had loops that waited 25 to 29%, though those runs did not finish in their 50 s. Nodes that share a machine should have separate cores, or a lower `threads`.
Real-time priority for the loop too, or six ordinary threads, are the next things to try.

## Real-time priority was taken out again

Single runs on the idle VM, with the ledger.

| | Done | Probe p99 | Hosts' read p99 | Busiest thread |
|---|---|---|---|---|
| 100 hosts, two nodes, six real-time threads | 1.00 | 0.50 ms | 1.9 ms | 41% |
| **The same with ordinary threads** | 1.00 | 1.2 ms | 2.2 ms | 38% |
| **200 hosts of 16 MiB, four nodes, ordinary threads** | 1.00 | 13 ms | 109 ms | 31% |

So the priority gains 0.7 ms at p99 while a node has cores to spare, and cost it nearly half of its work, above, when it had not. That run was before the ledger, and was not repeated.
