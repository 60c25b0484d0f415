# Who forwards, and when space is granted

Every rival was built on the shipped code, in 09de61d, and run at 09f6d34 as

    tierswap sim storm --hosts 110 --storm-vms 2900 --seconds 3 --event none --forwarding X --credit Y

That is 100 storming hosts and 8 pool nodes at Kestrel's rates, with every page checked. All figures are **simulated**, from one seed, in ms.
The simulator charges for links and disks, and almost nothing for processors, so it is kind to anything that adds a process or a message.

## Who makes the second copy

| | Swap-out p99.9 / max | Storming VMs' fault p99 | Pool fault p50, calm hosts | A host's link | Pool node's link, out | Refused |
|---|---|---|---|---|---|---|
| **A manager in each pool node** | 3.8 / 8.1 | 1.6 | 0.28 | 15% | 23% | 0 |
| A manager for each node, on a machine of its own | 4.1 / 8.4 | 2.6 | 0.47 | 13% | 1% | 0 |
| One manager for all | 7,718 / 10,000 | 188 | 178 | 4% | 1% | 14 |
| Hosts send both copies | 4.0 / 12.6 | 3.8 | 0.27 | 29% | 1% | 0 |

One manager cannot work: it must send 100 GiB a second down a link of 23, and the storm took 15.5 s instead of 4. A manager beside each node keeps up, but
takes eight more machines, and every read makes a second trip. It relayed grants and did not make them, which spared it having a disk.

We expected hosts that write both copies to win, since they save a hop. They did not: an upload is on no guest's path, while a fault shares the host's
link with twice the traffic. A pool node's link is the busier on its way in, and that is the same (44%) whoever sends. Forwarding uses the way out, which was idle. It also
tells each node who holds the other copy, which repair builds on ([021](021-who-holds-the-other-copy.md)); the rivals had to take that on trust.

## When space is granted

| | Grants | Grant p99 | Swap-out p50 / p99.9 | Refused | The storm took |
|---|---|---|---|---|---|
| **Credit held ahead** | 5,561 | 3.0 | 0.31 / 3.8 | 0 | 4 s |
| By the two managers, for each segment | 105,429 | 1.6 | 0.31 / 3.7 | 0 | 4 s |
| By a manager, for each swap-out | 319,379 | 1.6 | 0.58 / 4.9 | 0 | 4 s |
| From one ledger in etcd, for each segment | 57,972 | 7,499 | 10,000 / 10,004 | 173,606 | 97 s |

The ledger is the storm that Kestrel fears. Its one key took 600 changes a second, out of 12,000 tries, and swap-outs waited until they were refused. That
flatters it, since the simulated etcd never slows down.

We had blamed grants for each request. The cause is rather that all of them meet in one place: asked of the nodes that hold the space, they did little harm here.
Credit ahead stays for two reasons. It needs 19 times fewer requests than a grant for each segment, and a swap-out, which needs no pool at all, never waits for one. And the third row
is far too mild. One simulated page stands for 128, so in life each manager would face 1.6 million requests a second (on paper), which no single thread can answer.
