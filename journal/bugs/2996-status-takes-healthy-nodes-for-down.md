# 2996. `status` takes healthy nodes for down in a large cluster

**Mostly fixed.** It has no test, and was seen only with 1,000 real hosts on separate machines ([2993](../2993-four-hundred-hosts-and-a-thousand.md)).

`status` opened all of its connections at once, and gives each half a second. A handshake takes its one thread up to 3.7 ms, so it fell seconds behind, and its own timeouts passed.

| New connections | Time | Taken for down, in the last output of each |
|---|---|---|
| All at once | 3.3 to 4.3 s | 489 hosts and all 20 pool nodes. On other machines, all three members of etcd |
| 128, and then one every 2 ms | 3.4 to 4.2 s | 281 hosts |
| **64, and then one every 8 ms** | 8.1 to 10.6 s | No host or member, but one pool node of eight |

The first guess was that the network dropped the burst, since exactly the first 511 hosts answered. Then the command's processor time turned out to equal its wall time.

**What is left:** all three of the last polls said `UNHEALTHY`, and only the last one's output was kept. Its pool node had logged that it served. It had 1,000 hosts on 1 GiB, and may really have been late to accept. A slower machine would also fall behind at 8 ms. Bounding the handshakes that are under way would fit any machine, and be twice as quick.
