# 300 A pool node keeps one loop, and gives TLS to other threads

## The problem

A pool node did everything on one thread. `tierswap bench intake --threads 1` shows the result: it stores 270 to 640 MB a second on a disk that takes three to five times that.
A demand read also waits behind that work. On a host, encrypting and sending uploads was 40% of the loop's time in `surge`.

## The options

| | |
|---|---|
| Several loops, each with its share of the owners | Not built. Grants, repair and the journal all span owners, and hosts have just given up this design because it splits their space |
| Every connection on an I/O thread | Not built. It adds two wake-ups to each demand read |
| **Only bulk connections on I/O threads** | Uploads, relays and repairs already had connections of their own. The loop keeps all state, and serves reads directly |

A caller marks a connection as bulk by the server name in its TLS handshake, so the protocol did not change. The threads are inside the Linux implementation of `Network`, and pass whole messages in order.
The logic cannot tell the difference, so the simulator still runs all of it. A thread stops reading when the loop is 4 MiB behind. The loop looks at its own sockets between two such messages,
and the kernel gives those sockets the higher priority.

## Figures

Segments of 1 MiB, with all nodes and senders on one machine and one disk. Each cell is one run of 3 or 4 s. The bare writers' rate varied by a factor of two between runs.

| MB/s stored by each node | 1 thread | 4 threads | Ratio | All nodes with 4, as a share of bare writers |
|---|---|---|---|---|
| 8 cores, 2 nodes | 643 | 1,050 | 1.6 | 47% |
| 32 cores, 2 nodes | 463 | 823 | 1.8 | 68% |
| Other 32 cores, 2 nodes | 271 | 877 | 3.2 | 58% |
| The same, 4 nodes | 303 | 537 | 1.8 | 77% |

With the default of nine threads, two nodes reached 78% of the bare writers on both 32-core machines. We aimed for 3 times or 80%, and only one run reached either.
In `surge` with four pool nodes on 8 cores, a pool fault's median fell from 4 to 5 ms to 0.4 ms, and the storming guests' stall from 45 or 50% to 39%. That later build also has [journal 301](301-a-fault-from-the-pool.md) and other changes.
An idle node uses 0.4% of a core, on heartbeats.

At 1.07 GB/s, a node's 2.06 cores went to the I/O threads (63%), the loop (20%) and the file's writer (17%). The loop still parses, checksums and copies each segment, which would limit a node to about 2.4 GB/s.

**Reads beside a flat-out intake are still slow:** 170 to 500 µs at the median and 2 to 4 ms at the 99th percentile, much as with one thread, though at twice the intake.
A segment holds the loop for about 0.4 ms, and a read can wait behind one on its way in and another on its way out. The next step is to parse and checksum on the I/O threads, and let the journal write from the message's buffer.
