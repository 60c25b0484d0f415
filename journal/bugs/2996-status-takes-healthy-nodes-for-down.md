# 2996. `status` takes healthy nodes for down in a large cluster

**Fixed.** The fix has not run on separate machines. The bug was seen with 1,000 real hosts on separate machines ([2993](../2993-four-hundred-hosts-and-a-thousand.md)).

`status` opened all of its connections at once, and gives each half a second. A handshake takes its one thread up to 3.7 ms, so it fell seconds behind, and its own timeouts passed.

| New connections | Time | Taken for down, in the last output of each |
|---|---|---|
| All at once | 3.3 to 4.3 s | 489 hosts and all 20 pool nodes. On other machines, all three members of etcd |
| 128, and then one every 2 ms | 3.4 to 4.2 s | 281 hosts |
| **64, and then one every 8 ms** | 8.1 to 10.6 s | No host or member, but one pool node of eight |

The first guess was that the network dropped the burst, since exactly the first 511 hosts answered. Then the command's processor time turned out to equal its wall time.

That was not enough: all three of the last polls said `UNHEALTHY`, and only the last one's output was kept. Its pool node had logged that it served. It had 1,000 hosts on 1 GiB, and may really have been late to accept. A slower machine would also fall behind at 8 ms.
And the poll had one deadline, counted from the hosts in `admin.toml`. With many hosts that only etcd lists, it passed before the last had been asked.

## The fix

- Each node's time begins when it is asked, and the poll ends only when every such call has.
- At most one connection opens in each turn of the loop, so a slow thread opens them more slowly. Beyond 64 that are under way, the next waits for one to end, or for 8 ms. A fixed bound alone would let 64 silent nodes hold up the rest.

Measured on processes, one run each. The real command asked 1,100 stand-ins for hosts, which have real keys and give an empty status.

| The command's core | Before | After |
|---|---|---|
| Not shared with busy loops | 8.8 s, none taken for down | 6.3 to 7.0 s in three runs, none |
| Shared with five busy loops | 19.7 s, **765 taken for down** | 39.9 s, none |

`status` still takes time in proportion to the hosts: its one thread spent 6 ms on each. The tests are `PollOfManyHosts.*`.
A wrong guess was the usual limit of 1,024 open files, since the pool's nodes are asked last. The command already raises it.
