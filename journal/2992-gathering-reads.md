# 2992. Gathering the reads from a late node

## The problem

On separate machines, 400 hosts with swap disks did 27 to 76% of their load ([2753](2753-four-hundred-hosts-on-eight-nodes.md)). Each node's network tunnel has one thread, which was 91 to 94% busy while it carried only 120 MB/s. Without tierswap it carries 400 MB/s, or 48,000 calls a second.
So the limit was packets. A node got 25,000 reads a second, each in a packet of its own and with one for its answer, beside 5,000 records for its witness and 1,500 other calls. The queue made each upload take 150 ms, a pair of nodes then has one in flight, and so writes waited for room.

A host sends a node only 62 reads a second, so they share a packet only if some wait. They were already waiting, but in the network, where that saves nothing.

## Options

| Option | |
|---|---|
| Leave Nagle's algorithm on | Rejected: it waits for acknowledgements, which Linux delays by up to 40 ms on a healthy link too |
| Hold writes while TCP's round trip is long | Rejected: for the same reason, a node's end always measures a long one |
| A message that carries several requests | Not built. It needs a new protocol, and every tool that looks at messages would have to open it |
| Send fewer grants, pings and releases | Not built. Together they are 4% of the messages |
| **Reads wait for an earlier one that is 5 ms late, and the node answers together what arrives together** | Chosen. The bytes on the wire are the same, so it works with nodes of any release |

The reads that wait leave when the late one ends, or after 25 ms. So the later a node is, the fewer packets it gets: three quarters at a round trip of 15 ms, and half at 30 (paper). A node that answers within 5 ms delays nothing, and a fault thread's own read never waits.

The node's half is needed because each read of its device ends by itself. Up to eight reads that arrive within 100 µs form a bunch, and an answer waits 1 ms at most for the rest. The messages that one callback sends on a connection now share one write, where the first used to leave alone.

## What it gains and costs

[2993](2993-four-hundred-hosts-and-a-thousand.md) has the runs. Swap disks did 99, 98 and 45% of their load, where they had done 27%. That is against other machines, with other changes too, so this one was not measured alone.

Where a node is late because of its drive, or is over 5 ms away, gathering saves packets that were not scarce. A read behind a late one then waits for the rest of that one's time, and 25 ms at most. A prefetch's first page can wait for the next seven. Neither cost was measured on guests.
