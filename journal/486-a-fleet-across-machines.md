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
