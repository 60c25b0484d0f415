# 2995. A thousand hosts overwhelm etcd after a power cut

**Open in part.** A collapse of this kind was reproduced in simulation, and now needs a much slower etcd. The run on separate machines has not been repeated.

## What happened

A thousand real daemons with 23,640 VMs, 20 pool nodes and three etcd members lost power together, and all started again in the same second ([2993](../2993-four-hundred-hosts-and-a-thousand.md)). The machines had four cores each.

| After | |
|---|---|
| 7 s | etcd's members had agreed on the newest log |
| 24 s | Two of them had failed to copy it: "listing: no answer in time". They began again |
| 42 to 46 s | A new era had begun |
| 55 to 71 s | The pool nodes served |
| 107 to 132 s | 365 hosts served. 33 s of that is the wait of a swap disk's host after a reboot |
| About 190 s | No further host had served, and the run was ended |

The hosts' pages were not read back, since that step ran out of time. So the run says nothing about them.

## The suspected cause

This has not been confirmed: no host was asked what it waited for, and no member was profiled.

A starting host reads the roster, its root and the era every 200 ms for as long as it waits (`Survey::registry_loop`). A thousand of them want 20,000 reads a second, and a proxy's one thread answers about 3,000. A read that takes over a second counts as failed, and is repeated on the next member.
The members also copy each other's disks and confirm each other's answers through the same port and thread.

The same limit showed before the cut. When all 1,000 hosts admitted VMs at once, two thirds of them had calls fail with "no answer in time", and repeated them.

## In simulation

`BusyEtcd.EveryHostServesAfterAGeneralPowerCut` starts real shards with one swap disk each. Three members work through their calls in order, also those whose callers have gone, and a swap costs three reads. The pool returns after 15 s, and the lease takes 33 s more.
The model leaves out handshakes, the pool's own calls, and the daemon's calls outside its shard. Its rate is a parameter: by the estimate above, one proxy answers three reads a second for each of 1,000 hosts.

The table has the time until all of 50 hosts served, or how many did after 300 s. Each is one run.

| Reads a second for each host | 3 | 2.2 | 1.6 | 1.2 |
|---|---|---|---|---|
| Before | 70 s | 7 hosts | 7 hosts | |
| The survey pauses for four times as long as its last round took | 69 s | 6 hosts | 1 host | |
| So does the check for retirement | 66 s | 104 s | None | |
| A read always has 3 s | 64 s | 72 s | 206 s | |
| **A read has 3 s for 3 s after a slow answer** | | 71 s | 84 s | 117 s |
| The same for 10 s | | 71 s | 86 s | 124 s |
| The same for 3 s, with both pauses | | 65 s | 80 s | 99 s |

**The first guess, the survey's pace, was wrong.** Each of a host's loops has one call open, so it slows down by itself while its calls are answered. The collapse begins when the queue is a second long: a read then costs up to three members their work, and brings no answer.

## The change

`EtcdFailover` gives reads the 3 s of other calls, for 3 s after a read or a list was answered in more than half a second. A member that answers a read after more than a second is left for the next, as it was before.
Silence changes nothing. So a member that is down is still left after a second, and an outage right after a slow answer costs one wait of 3 s, as a swap's does. A fixed 3 s would have slowed every failover.
The pauses gain too little to be worth a later notice of a retirement. Recovery's code is unchanged.

| 30 hosts, in simulation | Before: hosts that served after 180 s | After: time until all served |
|---|---|---|
| 2 reads a second for each | 1 to 7, in 6 seeds | 68 to 78 s, in 30 seeds |
| 1.8 | 1 to 6, in 5 seeds | 74 to 81 s, in 5 seeds |
| 1.4 | 1 to 7, in 5 seeds | 92 to 99 s in 4 seeds. In the fifth, 19 served after 180 s |

## What is left

The collapse returns once the queue is over 3 s long, and nothing shows on which side of that a real thousand hosts are.

- Repeat the run on separate machines.
- Give the members' own calls a thread of the proxy, and the nodes' calls several.
- Have the proxy drop a read whose caller has stopped waiting.

Until then, start the hosts of a large cluster in groups, once the pool serves. That has not been measured either.
