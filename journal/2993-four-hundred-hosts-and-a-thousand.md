# 2993. Four hundred hosts, and a thousand

## The questions for separate machines

1. Do 400 hosts of each kind do 99% of their load on eight pool nodes, in three runs of three, through a storm and a node's loss of power? No read may be wrong or wait 1 s. [The last answer](2753-four-hundred-hosts-on-eight-nodes.md) was no, and the nodes' links were limited by packets. Does gathering reads change that, and how soon are 12,000 VMs admitted now?
2. Do 1,000 hosts do so on 20 nodes? Do the cost of lists, grants and pings for each node, and the time of `status`, stay flat? After a general power cut, when does the last host serve?

One machine holds about 100 emulated hosts, gives all nodes and etcd one disk, and has no link that can be saturated. The scripts were rehearsed there.
The smallest set for the first question is eight nodes of eight cores, three etcd members of four, and twenty machines of eight for the hosts. Sixteen of those were 81 to 96% busy with swap disks. The second needs 20 nodes, and 40 machines for the hosts.

## The first answer: closer, but no

**Each kind did 99% of its load in some runs, and neither in three of three.** No page was wrong, lost or refused in 78 million reads. Every figure on this page is from separate machines, whose speeds differ and change from run to run.

The runs are those of [2753](2753-four-hundred-hosts-on-eight-nodes.md): 15 s of warm-up and 50 s measured, a storm of 100 senders with 16 MiB each, and a node that is cut off and loses power after 6 s, and starts again 35 s later. The storm was carried at 70 to 110 MB/s, which is under 0.5% of Kestrel's.
The first run of swap disks had 30 VMs a host, and was on another set of machines, before the mend of the hosts' pacer. The others had three. One further run of swap disks was abandoned unread, since its hosts were not ready when its load and faults began.

| Run | Done: all; reads; changes | Read p50; p99; longest | Change p50; p99; longest | Reads sent for 500 wanted |
|---|---|---|---|---|
| Memory guests, before | 1.00, 1.00 and 0.53 | | | 510 to 794 |
| First | 0.997; 0.993; 1.000 | 97; 972; 1,850 ms | 0.7; 7; 150 ms | 512 |
| Second | **0.755**; 0.511; 1.000 | 944; 2,660; 4,590 ms | 0.7; 15; 688 ms | 508 |
| Third | 1.000; 1.000; 1.000 | 38; 122; 556 ms | 0.8; 8; 152 ms | 503 |
| Swap disks, before | 0.27, and 0.76 without a fault | | | 512 |
| First | 0.991; 1.000; 0.997 | 40; 316; 1,470 ms | 77; 649; 3,280 ms | 505 |
| Second | **0.980**; 1.000; 0.994 | 52; 299; 1,210 ms | 87; 818; 3,330 ms | 499 |
| Third | **0.445**; 1.000; 0.476 | 65; 422; 1,710 ms | 1,030; 2,990; 5,550 ms | 503 |

The rows "before" are from other sets of machines, with 16 machines for the hosts in place of 20. No control ran on these. So the gain of swap disks is not that of [gathered reads](2992-gathering-reads.md) alone. What points to them is that a node now wrote 155 to 171 MB/s where it wrote 131, with its tunnel no busier.

### The time, beside the limit

This is the third run of memory guests. The links' 407 MB/s is from 2753, and was not measured again.

| Phase | Limit | How it is counted | Half | 90% | All, and its range in the six runs |
|---|---|---|---|---|---|
| Start of 3,000 VMs on 100 hosts (a run of its own; [2990](2990-etcd-reads-in-batches.md)) | 0.12 s | 30 admissions in a row, each with two round trips of 2 ms | 15.6 s | 16.1 s | 17.1 s |
| Fill | 6.2 s | Two copies of 24 MiB a host, at 8 x 407 MB/s | 9.0 s | 10.8 s | 11.5 s (11.1 to 36.6) |
| Load | 65 s | It is offered for that long | 65.2 s | 65.3 s | 65.3 s (65.3 to 66.8) |
| Storm | 1.4 s | Two copies of 1.68 GB, in what the steady load leaves of the links | 13.6 s | 14.3 s | 15.1 s (15.1 to 24.0) |
| Repair | 12 s | The wait of 10 s, and 0.6 GB a node | 20.2 s | 32.1 s | 32.1 s; in the others it had not ended after 44 s |
| One read | 2.2 ms | A round trip and a read of the disk | 38 ms typical | | 122 ms at p99 |
| One upload | 15 ms | 2 MiB to two nodes, and two round trips | 100 ms typical | | 307 ms at p99 |

| In that run | Computing | Kernel | Stolen | Waiting for the disk | Idle | Busiest thread |
|---|---|---|---|---|---|---|
| Pool nodes | 27 to 30% | 35 to 40% | 1 to 9% | 4 to 6% | 22 to 28% | The tunnel, 86 to 92%. The disk had a request 82 to 88% of the time |

### Why the last were last, and what stands in the way

| Who | Why | The measurement that shows it |
|---|---|---|
| Reads in the first two runs of memory guests | [They queue inside the seven nodes](bugs/2997-reads-queue-inside-the-nodes.md), and no longer on the links | A read took 708 ms at p50 on connections whose other calls took 20 |
| Swap disks' writes | Waiting for room. Seven nodes store slightly less than the hosts send, and these hosts have 10 s of spare NVM | In the third run, 155 MB/s a node against 166 in the second. Done fell from 97% to 10% within 15 s |
| The senders | Waiting for others | 59 to 69% of their time in requests was for permits |
| Repair | It gives way on busy links ([2751](2751-a-sliding-window-for-repair.md)) | The last node copied 14 to 28 MiB/s |

## The second answer: the load yes, a power cut no

One run had 1,000 emulated hosts with memory guests and 30 VMs each, on 20 nodes, with the same storm and loss. Swap disks were not tried at that size. No page was wrong, lost or refused in 33 million reads.

| | 400 hosts on 8 nodes | 1,000 on 20 |
|---|---|---|
| Done | 0.755 to 1.000 | 0.997 |
| Read p50; p99; longest | As above | 31; 410; 9,620 ms |
| Cores a node | 3.3 to 3.4 | 3.0 |
| Grants a second, for each node | 335 to 355 | 320 |
| Lists a second, for each node | 45 | 105 |
| Pings a second, for each node | 240 to 420 | 1,015 |
| Cores of etcd's three members | 3.4 to 3.9 | 7.5 |
| Start: half; 90%; all | 30; 48; 56 s, with 12,000 VMs | 66; 99; 120 s, with 30,000 |
| Fill; storm; repair, until all had ended | 11 to 15; 15 to 17; 32 s or more | 62; 5.1; 27 s |

**A node's cores stay flat, but its lists and pings grow with the hosts,** since each host keeps two connections to every node. They are still only 4% of its messages. Grants seem flat only because these nodes had more room, and were asked less often.
The two machines of hosts from which 51 and 55% of the time was stolen had the reads of 3.8 and 9.6 s. The other 38 did all of their load, with longest reads of 1.2 to 2.2 s.

### With real daemons

Emulated hosts start a few at a time, and answer no `status`. So 1,000 real daemons also ran, 25 or 50 to a machine. That found three bugs.

| Step | Result |
|---|---|
| All start in one second | [None served in three minutes](bugs/2994-a-thousand-hosts-never-start.md). After the mend, the last served after 40, 44 and 51 s |
| All admit 30 swap disks | 23,640 in about 105 s, with many calls repeated |
| Each writes 40 MiB | Half after 30 s, and all after 40 |
| Idle | 1.0 to 1.1 cores for most nodes, and 1.9 to 2.5 for a member of etcd, with the tunnel |
| `status` | It is not flat: one thread greets every host. It took 3.3 to 4.3 s and [called hundreds of them down](bugs/2996-status-takes-healthy-nodes-for-down.md). It now takes 8.1 to 10.6 s |
| A general power cut | **[The last host did not serve.](bugs/2995-a-thousand-hosts-after-a-power-cut.md)** 365 did after 107 to 132 s, and no more by 190 s |

## A change that showed no gain

Each node lists all hosts' roots every second, and its loop's longest turn was 78 ms with 400 hosts. It now parses them in slices. But the longest turns under load were 75 to 160 ms afterwards, so that was not their only cause. With 1,000 idle hosts they were 27 to 54 ms.

## A test that depends on time

`fleet_test`'s storm of a quarter of the hosts failed two soaks of five. It asserts that a write finished and a segment was sent within the 4 s that it measures, and a soak stops its processes for up to 8 s. The two failures were exactly those two assertions. It has not been changed.
