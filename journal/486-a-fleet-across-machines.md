# 486. A fleet across machines

## The problem

Fifty emulated hosts take 5.3 cores, their pool node 3.4, and etcd 3.6 beside them. So 32 cores hold two nodes' worth with room to spare, and four not at all ([484](484-a-pool-nodes-links-and-reads.md)).
A generator's profile is flat: choosing pages and counting requests are 7% of it, and most of the rest is the shipped shard and the kernel. All nodes also share one disk.

## The question for separate machines

Do eight pool nodes and three etcd members hold the steady load of 400 hosts, and a storm on 100 of them, while a pool node loses power?

One machine cannot show these parts of it:

- A node's cost when all 400 hosts talk to it, where here 100 do, and whether etcd then stays off the data path.
- Whether its loop still waits for a core when no other node shares its eight.
- Its intake with seven links and a disk of its own.
- The longest fault and swap-out when 400 hosts lose a node at once, and its unsynced writes with it.

## Options

| Option | Result |
|---|---|
| A coordinator that starts remote generators | Not built. It needs a server that runs commands, and operators have their own |
| Parts that are given ranges of hosts | Not built. Each machine would need its own command |
| **Each machine runs the same command with its own name** | Chosen. The cluster's folder says which hosts it emulates, and which nodes it meters. Records keep whole histograms, so merged percentiles are exact |

The merge needs every host's record, but no node's, since a machine that loses power leaves none. The hosts' NVM is in memory, so a cluster serves for one run.

## A trial on one machine

Eight hosts and three nodes ran on loopback addresses, with a storm, and one node was killed. No page was wrong, lost or refused.
With nodes of 500 MiB, swap-outs then waited up to 8.5 s, and with 2 GiB up to 1.4 s, once each on an overloaded machine. So a pool that is cut down to fit a test's disks measures fullness, and not speed.

## The answer

**The steady load: yes for reads and cores, and only just for uploads on this network. The loss of power: yes. Kestrel's storm: not shown, since the network cannot carry it.** No run had a wrong or lost page.

Pool nodes had eight cores and etcd's members four. Sixteen machines of eight cores emulated 25 hosts each. All were AMD VMs, and each letter below is another set of them. Hosts had 32 MiB, so segments were of 256 KiB in place of 2 MiB.

### What the test machines limit

| Measured without tierswap, but for the last two rows | |
|---|---|
| A round trip for 2 KB | 1.3 ms; 3.6 at p99 |
| Such calls that one node answers | 48,000 a second, at 4 ms each |
| Bulk data into one node | 0.41 GB/s |
| Synced writes into memory that the VM has not touched; again | 0.23 to 0.29; 1.5 to 2.5 GB/s |
| The network's tunnel, which has one thread, with 50 hosts on a node | 75 to 99% busy, where little was stolen |
| Stolen from a node's eight cores | 0 to 4.9 |

So neither a read p99 of 1 ms nor an intake of 2 GB/s can be judged there. After the first run of 400 hosts, each node read its file into the page cache beforehand.

### The steady load

Each row is one run of 20 s, with eight nodes. *Old* is the reader before [458](458-reads-from-an-overloaded-pool.md).

| Hosts | Machines, reader | Reads done | Changes done | Read p50; p99; longest, ms | Cores a node | Busiest thread | Cores an etcd member | Refused |
|---|---|---|---|---|---|---|---|---|
| 200 | A, old | 1.00 | 1.00 | 5.3; 29; 192 | 2.1 | 42% | 1.0 | |
| 400 | A, old; two nodes lost over four cores | 1.00 | 0.01 | 27; 316; 1,170 | 2.4 | 49% | 1.2 | 9 |
| 400 | A, old, upload windows of at least 16 MiB a node | 0.59 | 0.40 | 562; 5,200; 12,300 | 3.4 | 66% | 1.5 | 79 |
| 400 | B, choosing by age | 1.00 | 1.00 | 8.4; 87; 917 | 2.7 | 61% | 1.3 | |
| 400 | B, new | 1.00 | 1.00 | 8.4; 33; 216 | 2.7 | 56% | 1.3 | |
| 400 | C, new; a node lost 4.3 cores | 1.00 | 0.43 | 11; 94; 568 | 2.4 | 51% | 1.2 | |
| 400 | C, old | 1.00 | 0.89 | 8.7; 63; 387 | 2.6 | 56% | 1.2 | |
| 400 | C, new | 1.00 | 0.88 | 8.9; 75; 390 | 2.6 | 57% | 1.2 | |
| 128 with swap disks | A, old | 1.00 | 1.00 | 6.9; 30; 130 | 2.1 | 40% | 0.7 | |

The swap disks' commits took 15 ms, and 45 at p99. etcd is off the data path, except in a pool of two, where it is the third record: 20 hosts with swap disks took 0.9 cores a member there.

`plan`'s costs give 1.3 cores for these reads, 1.0 for 50 hosts and about 0.5 for the bytes. That is within a tenth of the runs that did all their work, so they stay.

A wrong guess: that the permits' window was too small, since it closes to one upload a pair once an upload takes over 50 ms. With a larger one, uploads took the network from the reads. So it stays, and uploads give way to faults.

### A storm, and a loss of power

A hundred of the 400 hosts storm for 45 s. After 10 s a node is cut off and loses its unsynced writes, and 20 s later it starts again.

| A host's pool reads; storm pages, a second | Done | Longest read | Longest swap-out | Refused |
|---|---|---|---|---|
| 100; 1,024 (C) | 1.00 | 82 ms | 1.65 s, against an aim of 1 | |
| 500; 8,192 (C) | All reads, 0.37 of the changes, and almost none of the storm | 389 ms | 51 s | 2,317 pages |
| The same after the mend below (D) | All reads, 0.20 of the changes, and almost none of the storm | 150 ms | 50 s | None |

The node served again 6 to 10 s after its start. The second row is a sixteenth of Kestrel's storm, and offers a node 0.5 GB/s. The load is an open loop, so its waits include a queue of a second's offered pages, which real guests do not build.
A first run, on B, did half of its storm, because a small host's ring of pages was never freed. That was the generator's bug. Its longest read took 74 ms.

**The refusals were beside free room.** The first guess was that slow uploads had run down the no-progress timer. A build that logged that timer showed that it never came near its end.
But the rest of a partly stored batch kept the batch's deadline. Once that had passed, its timeout was 1 ms. The pager did the same as the generator, and both now renew it. A first repeat measured nothing, because its hosts were not filled by its start.

In that overload a host stored 390 and 270 pages a second, which is less than the steady 500. The lost node and its repair take a part of that, and so may the closed windows. They were not told apart.

### 1,000 hosts on 20 nodes

With 320 hosts admitting VMs at once, etcd's members of four cores stopped answering in time, and 34 of the 40 generators' machines gave up. At 400 hosts, 128 at once had worked. Each admission reads the list of pool nodes, so it costs more in a larger pool.
Grants, inventories and drops go to every node, so that part of a host's cost grows with the pool too. With eight nodes they are 16 of its 610 requests a second.
With eight cores for each member, and 200 hosts admitting at once, all 30,000 VMs were admitted and filled in under a minute. This is one run (D).

| | 400 hosts on 8 nodes, new reader | 1,000 on 20 |
|---|---|---|
| Reads done; changes done | 1.00; 0.43 to 1.00 | 1.00; 0.35 |
| Read p99; longest | 33 to 94; 568 ms | 224; 815 ms |
| Cores a node | 2.4 to 2.7 | 2.75 |
| Its busiest thread | 51 to 57% | 67% |
| Its tunnel | Up to 89% busy | 84 to 94% |
| Cores an etcd member | 1.2 to 1.3 | 2.6 |
| A host's grants and pings a second | 11 to 15 | 33 |

So a host's cost is nearly flat: about a sixth more than in the run of 400 that stored as much. Nothing was refused. Nodes with under 8 GiB of room, as these had, are asked for grants ten times as often as large ones.

## Beside refills, on one machine

[484](484-a-pool-nodes-links-and-reads.md) did 0.61 of the load in a pool of 38 MiB a host, with real-time reads. These are single runs without them, on the idle VM, with 12 cores for the pool.

| Hosts; nodes | Done | Refills a second, a node | Busiest thread |
|---|---|---|---|
| 100; 2 | 0.93 and 0.90 | 810 and 710 | 62 and 55% |
| 50; 2 | 1.00 | 610 | 39% |
| 100; 4 | 1.00 | 570 | 45% |

So the limit is a node's, at about 800 refills a second, and neither a host's nor the shared disk's. The suspect is the one thread that writes each gap and then syncs. That was not profiled.
