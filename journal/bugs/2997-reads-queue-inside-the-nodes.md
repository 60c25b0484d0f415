# 2997. Reads queue inside the nodes after a loss

**Open.** It has no test. No page was wrong or lost.

In two of three runs of 400 hosts with memory guests on separate machines ([2993](../2993-four-hundred-hosts-and-a-thousand.md)), reads slowed down some 10 s after a node was lost. In one they took up to 1.9 s and recovered. In the other half of them took over a second until the run's end, and the longest 4.6 s.

It is not [2755](2755-reads-collapse-on-saturated-links.md). Hosts sent 508 reads a second for 500 that were wanted. Reads took 708 ms at p50, while pings took 15 ms and records 21 on the same connections. So they waited inside the nodes, whose disks had a request 81 to 88% of the time.

The suspect is that each of a node's four threads gives its device 16 reads at a time (`kDeviceReadsOfAConnectionThread`). Seven nodes need 28,600 a second each, which that allows only while a read takes under 2.2 ms, with the thread's own delays and beside repair's long reads.
This has not been confirmed, and neither has it been ruled out that [gathered reads](../2992-gathering-reads.md) contribute. Try 64 first, on separate machines.
