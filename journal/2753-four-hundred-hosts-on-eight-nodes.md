# 2753. Four hundred hosts on eight nodes

## The question for separate machines

Do 400 hosts of each kind, with memory guests and with swap disks, do 99% of their load on eight pool nodes in three runs of three? Each read must be right and no fault may wait 1 s, while a node loses power at the peak and is repaired.
As much of a storm is added as the network carries. How much is that, and where does the time go?

One machine cannot answer it. Thirty-two cores hold about 100 emulated hosts and their two nodes ([486](486-a-fleet-across-machines.md)), all nodes then share one disk, and a witness never has its 200 hosts.
The last runs on separate machines did 72 to 100% of the load, with segments an eighth of the real size and buffered files, and tried only 128 hosts with swap disks.

The smallest set of machines that answers it is that of 486: eight nodes of eight cores, three etcd members of four, and sixteen machines of eight cores with 25 hosts each.

## The answer, at first

**No, not on this network.** Memory guests did 90, 94 and 94% of their load, and reads waited up to 2.9 s. Swap disks did 76% without any fault. At half of the load they did all of it through the storm and the loss, in one run.
No page was wrong, lost or refused in 67 million reads. Every figure here is from separate machines: AMD VMs whose speeds differ, and change from run to run.

A run has 15 s of warm-up and 50 s measured. A hundred senders then each store 16 MiB as fast as they are permitted. After 5.6 s a node is cut off and killed. It starts again 35 s later, and sees a reboot.
Its writes were direct, so none was dropped. Hosts had 64 MiB of NVM and three VMs, and nodes 16 GiB, of which they used about 4.5. The first two runs had no storm or fault, 20 s measured, and nodes of 7 GiB.

| Run | Done: all; reads; changes | Read p50; p99; longest | Change p50; p99; longest | The storm |
|---|---|---|---|---|
| Memory guests, 30 VMs a host, no fault | 0.998; 0.996; 0.999 | 13; 688; 2,590 ms | 0.8; 224; 2,090 ms | |
| Swap disks, no fault | 0.76; 0.999; 0.83 | 63; 473; 1,830 ms | 237; 2,440; 7,120 ms | |
| Memory guests, first | 0.90; 0.998; 0.81 | 21; 596; 2,880 ms | 2.4; 3,870; 10,270 ms | 120 MB/s |
| Second | 0.94; 1.000; 0.87 | 19; 410; 2,440 ms | 1.2; 3,070; 9,330 ms | 260 MB/s |
| Third, with [one source of a compaction at a time](2754-compactions-that-begin-together.md) | 0.94; 1.000; 0.89 | 21; 218; 1,210 ms | 1.2; 2,900; 8,600 ms | 80 MB/s |
| Swap disks at half of the load | 1.000; 1.000; 1.000 | 11; 82; 596 ms | 33; 194; 987 ms | 400 MB/s |
| The same, before [repair's window](2751-a-sliding-window-for-repair.md) and [the witnesses' spacing](2752-a-busy-witness-spaces-its-batches.md) | 0.999; 1.000; 0.999 | 14; 106; 2,290 ms | 30; 224; 3,640 ms | 430 MB/s |

The storm counts one copy. Kestrel's is 26,800 MB/s, so **this network carried 0.3 to 1.6% of it.**

### The time, beside the limit

Without tierswap, the eight nodes took in 155 to 469 MB/s each, and 263 on average. Their disks wrote 0.9 to 4 GB/s. The least round trip is 2 ms. So the network sets every limit but the first.
These are the second run of memory guests, except for the start. The ranges in the last column cover all three.

| Phase | Limit | How it is counted | Half | 90% | All |
|---|---|---|---|---|---|
| Start, with 12,000 VMs (the run without a fault) | 0.5 s | 120 admissions in a row in each generator, each with one round trip to etcd and one to the witnesses | 97 s | 155 s | 189 s |
| Fill | 9.6 s | Two copies of 24 MiB a host, at 8 x 263 MB/s | 10.0 s | 14.0 s | 15.0 s (13.6 to 20.9) |
| Load | 65 s | It is offered for that long | 65.2 s | 66.0 s | 66.7 s (66.5 to 67.2) |
| Storm | 2.6 s | Two copies of 1.68 GB, in what the steady 100 MB/s leave of each link | 5.6 s | 5.9 s | 6.4 s (6.4 to 20.5) |
| Repair | 14 s | The wait of 10 s, and 0.6 GB a node in the 148 MB/s that are then left | 16.4 s | 17.7 s | 17.7 s (17.7 to 20.5) |
| One read | 2.2 ms | A round trip and a read of the disk | 19 ms typical | | 410 ms at p99 |
| One upload | 20 ms | 2 MiB over two links in a row, and two round trips | 145 ms typical | | 794 ms at p99 |

A storm that had not ended when the node was lost took two to three times as long, since hosts that upload less go first.

### What the machines did

Shares of all cores over the 50 s of that run. The kernel's share is mostly sending and receiving: in a profile of a node, the disk's kernel threads took about a tenth of all busy time.

| | Computing | Kernel | Stolen | Waiting for the disk | Idle | Busiest thread | MB/s in, and as much out |
|---|---|---|---|---|---|---|---|
| Pool nodes | 20 to 24% | 35 to 41% | 1 to 20% | 2 to 5% | 22 to 31% | **The network's tunnel, 80 to 90%** | 129 to 167 |
| etcd's members | 16 to 26% | 19 to 26% | 10 to 16% | 2 to 4% | 29 to 51% | The supervisor, 27 to 41% | 3 to 9 |
| Hosts' machines | About 25% | About 22% | 2 to 46% | 0 | 16 to 54% | The tunnel, about 60% | 57 |

A node's daemon used 2.9 of its eight cores, and its busiest thread half of one. Its disk had a request 80% of the time, but answered reads in 0.3 to 1.4 ms.
On average a host had 23 reads open, 0.9 records for its witnesses, 0.8 requests for a permit, and 0.1 uploads. So **hosts wait for the nodes' tunnels,** each of which has one thread, and carries 27,000 reads a second beside the segments.

### Why the last were last

| Who | Why |
|---|---|
| The last hosts to start | Waiting for etcd, which admitted 65 VMs a second. Of a host's 40 to 50 s, its requests to the pool took 5 to 8 in all |
| The last in the fill, the load and the check | A slower machine. One with 46% of its time stolen had 8, 9 and 16 of the last 40, where its share is 2.5. In the run without a fault, only the three machines with 41 to 63% stolen had reads of over 1 s |
| The last senders | Waiting for others: 57 to 68% of their time in requests was for permits |
| The last node to repair | More work in the second run, 673 MiB against 492 to 572. A slower machine in the third, with 40% stolen |
| The slowest reads | Not the loss, after which none took over 0.5 s for three seconds. They came when [all hosts began to compact](2754-compactions-that-begin-together.md) |
| The changes that were not done | A fault. Seven nodes store 2 to 4% less than the hosts send, and repair takes its share first. A host here has 10 s of spare NVM, and then its writes wait up to 10 s for permits. A real host has hours |

## The answer, after the changes

These runs had hosts that send a segment to both nodes, the wider window of permits, both changes to compaction, and repair's window that narrows while copies queue.
They were on another set of machines. Its links took 317 to 502 MB/s, and 407 on average, but its nodes were slower: each used 3.5 cores, and its tunnel was 90 to 97% busy. So the two sets do not show what any one change gains.

**Still no.** Memory guests did all of their load in two runs of three, and only one of those had no read of over 1 s. The third collapsed. Swap disks did 27%, and all of half that load. No page was wrong, lost or refused in 58 million reads.

| Run | Done: all; reads; changes | Read p50; p99; longest | Change p50; p99; longest | The storm |
|---|---|---|---|---|
| Memory guests, first | 1.000; 1.000; 1.000 | 32; 218; 1,910 ms | 0.7; 10; 183 ms | 120 MB/s |
| Second | 1.000; 1.000; 1.000 | 26; 130; 529 ms | 0.8; 14; 162 ms | 100 MB/s |
| Third | 0.53; 0.49; 0.58 | 972; 2,740; 5,100 ms | 1.5; 7,290; 19,180 ms | 85 MB/s |
| Swap disks | 0.27; 1.000; 0.26 | 63; 290; 1,460 ms | 1,410; 4,220; 10,300 ms | 56 MB/s |
| Swap disks at half of the load | 1.000; 1.000; 1.000 | 16; 100; 451 ms | 46; 211; 1,030 ms | 460 MB/s |

Swap disks were run once at each load, since a second failure would have added nothing.

| Phase, in the first of these runs | Limit, counted as above at 407 MB/s | Half | 90% | All, and its range in the three |
|---|---|---|---|---|
| Fill | 6.2 s | 13.3 s | 16.1 s | 18.0 s (13.2 to 26.5) |
| Load | 65 s | 65.2 s | 65.3 s | 65.3 s (65.2 to 69.2) |
| Storm | 1.4 s | 10.0 s | 11.7 s | 14.4 s (14.4 to 19.8) |
| Repair | 12 s | 32.1 s | 36.9 s | 36.9 s (36.9 to over 45) |

Those limits are too low, since they count only bytes, and the tunnel is nearly used up by the reads' small packets. Its nodes spent 26 to 29% on computing and 38 to 42% in the kernel, waited 4% for the disk, and idled 25%.

| What stands in the way | The measurement that shows it |
|---|---|
| The test network | A node's tunnel is 93 to 96% busy in a run that succeeds, and the daemon's busiest thread 67%. Whether the daemon itself carries 400 hosts with swap disks is therefore still not known |
| [Reads that collapse](bugs/2755-reads-collapse-on-saturated-links.md) once the links are saturated | In the third run, hosts sent 794 reads a second for 500 that were wanted |
| Probably, compactions that begin together | The reads of 1.9 s came 26 to 30 s after the load began, as in [2754](2754-compactions-that-begin-together.md) |
| Swap disks' uploads | Nodes stored 0.4 segments a second for each host, which needs 0.55. The hosts' machines were also 81 to 96% busy |
| Repair gives way on a saturated link | 18 to 36 MiB/s a node; see [2751](2751-a-sliding-window-for-repair.md) |

Not tried: 1,000 hosts on 20 nodes, a general power cut, and whether etcd's folder stops growing.
