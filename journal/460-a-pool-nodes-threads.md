# 460. A pool node's threads

## The problem

One loop served every read, and parsed, hashed and copied every segment. With 50 memory hosts a node it was 93 to 95% busy, even after overwrites had stopped waiting for catalogs.
Read p99 was 168 ms in two runs, and in a third the pool collapsed: 33% of the work was done.

*Quiet* figures are three runs on an idle 32-core AMD VM. *Shared* ones are single runs on 12 cores of a busy one, and differ by 20% from run to run.

## Options

| Option | Result |
|---|---|
| A loop for each group of owners | Not built. The journal, the extents, the grants and the peers are shared by all owners, so each would need a lock or a split |
| Reads handed from the loop to workers | Not built. It adds two wake-ups to each read, and leaves TLS on the loop |
| Blocking reads on the connection's thread | Not built. A 6 TiB node reads from its device, and one slow read would hold up that thread's pings |
| Segments written and synced outside the journal | Not built. It costs each put another sync, and needs extents that are neither free nor used |
| **The connection's thread does what needs no state, and reads under a shared lock** | Chosen. Only the loop changes state, and the simulator runs the same handler on its one loop |

A put's checksums, signatures and blocks are ready before the loop sees it, so its fence and grant are still checked with no wait before the append.
A refill must read its segment first. It is planned on a worker and checked against the fence afterwards, which 0.1.0 did not do after its own wait for that read.

## Reads

`tierswap bench fleet`, with memory guests and 50 hosts a node (quiet). No page was wrong or lost.

| | Done | Read p50; p99 | Cores a node | Busiest thread | Generators late at p99 |
|---|---|---|---|---|---|
| 200 hosts, one loop | 0.33, 1.00, 1.00 | 46 ms to 2 s; 168 ms to 4.5 s | 1.5 | 93 to 95% | 6 to 8 ms |
| 200 hosts, threads | 0.93 to 0.98 | 45 to 53 ms; 1.2 to 1.9 s | 2.8 | 48 to 50% | 23 to 28 ms |
| 100 hosts, threads, `--pool-cores 12` | 1.00 | 355 µs; 1.9 ms | 3.0 | 59 to 61% | 0.8 ms |
| The same, with real-time priority for the reads' threads, and hashing on workers | 1.00 | 335 to 345 µs; 1.8 to 2.1 ms | 3.0 | 62 to 64% | 0.8 ms |

With 200 hosts the threads made the hosts' figures *worse* in two runs of three. The nodes, the generators and etcd then use 28 of the 32 cores, and the nodes have priority, so the generators starve.
A saturated loop had answered in batches, which is cheaper for both ends. So one machine cannot judge that size. With 100 hosts the generators' loops are half busy, and a reply waits for them too; how much of the 1.9 ms is theirs was not measured.

A read costs 52 µs of a core, of which 10 are the emulated device. Its bytes need about 3 µs (paper). The rest is a wake-up, seven system calls and cold code.

On a nearly idle node, with 125 reads a second, the median from wake-up to the end of `send` fell from 124 to 99 µs (shared): 4 to receive, 34 to decrypt, parse and look up, 5 to read, 27 for the emulated device and the reply, and 26 to send.
The profile is flat, so the cost is cold caches, and no one function. Polling would keep them warm, but it lost on the quiet machine when it was tried for faults, and was not built here.

## Intake

`tierswap bench intake --segment 2MiB`, with two nodes on one disk that takes 3.1 to 3.9 GB/s.

| | GB/s a node | Cores a node | Read p50; p99 meanwhile |
|---|---|---|---|
| Before (shared) | 0.43 | 1.8 | 0.75; 17 ms |
| No copy to hash a put or to persist a commit, and fewer syncs (quiet) | 0.81 to 0.86 | 2.8 | 2.1 to 2.7; 6.9 to 8.9 ms |
| Connections' threads (quiet) | 0.75 to 0.86 | 2.8 | 0.12 to 0.14; 2.5 to 2.9 ms |
| The same (shared) | 0.73 to 0.81 | 2.6 | 0.15; 1.2 to 2.2 ms |
| A peer's puts hashed on workers (shared) | 0.86 to 0.95 | 3.0 to 3.3 | 0.09 to 0.13; 2.0 to 3.1 ms |

The threads alone gained no intake, against expectation: the limit only moved from the loop to the one thread that receives from the other node. With four nodes, workers took the total from 1.5 to 2.1 GB/s (shared), and 12 cores were then the limit.

The roofline for each stored byte is about 1.4 ns (paper): 0.3 for SHA-256 on one copy of two, 0.33 for AES-GCM, 0.3 for sockets, 0.3 for the page cache and the sync, and 0.15 for one copy and a checksum.
A node takes 3.4. Cryptography is a quarter of that, copies and the allocator another, and the kernel most of the rest. Kernel TLS, and blocks that point into the request, are the next things to try.

Signing only the summary's digest was rejected. The partner would have to hash each record instead, or the first node could spoil its copy.

The quiet runs of the last row used eight senders, and all failed, with and without workers. The senders ask for no permits, and the link between the nodes was closed, most likely for having over 64 MiB unsent.

## Refills

A refill hashes only the records and slots that it touches, and sums only the blocks that it changes. A segment's first refill still hashes every record, since nothing has compared those with the summary before; an existing test showed that.
Each refill still reads the whole segment and verifies its checksums, because its gaps touch about half of the blocks anyway. The gain was not measured by itself.
