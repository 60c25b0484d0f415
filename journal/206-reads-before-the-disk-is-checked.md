# A pool node serves reads before it has checked its disk

## The problem

In the layout of the deployment guide, three machines each run an etcd member and a pool node. An outside check cut the power of two, and brought one back. The rebooted etcd member rightly waited for the absent one,
so there was no quorum. The rebooted pool node would not listen before it had checked its disk with etcd. A running guest then waited for an operator, for every page whose two copies were on those machines,
although one copy lay on a running node.

## Options

All were worked out on paper, and only the last was built.

| Option | Trouble |
|---|---|
| The peers confirm the disk and issue the incarnation in etcd's place | A second authority for incarnations, and one more quorum rule. It also fails when most of the pool has rebooted |
| The node starts in full under its old incarnation | An old disk's commit counter could then catch up with the recorded one unnoticed |
| Advise against etcd members on pool machines | Any outage of etcd beside two pool failures has the same effect |
| **The node listens as soon as it has replayed its journal, and serves only reads until it has started. Chosen** | It takes no writes and no part in repair until etcd is back |

## Why it is safe

**No stale page.** A host asks for a byte range of a named segment, and accepts the record only if it authenticates as the version that its own index names. So nothing on any disk can pass for a later version.
Everything from which a host or a peer draws a conclusion is still refused: catalogs, lists of segments, counters and replica queries. A read changes nothing, so a disk that the node goes on to refuse as damaged is untouched.

**No error from a doubt.** A host calls a page lost when every member has denied having it. A starting node may be on the wrong disk, or may have dropped a last commit that etcd will show to be whole.
So each of its replies is marked, and the host counts none of them as a denial. We first meant to have the node turn "not found" into "unreachable". That misses wrong bytes, which only the host can detect.

**Fences.** The node refuses the epochs and the retired hosts that its disk knows of. An old disk may not know of the latest, so until the node reaches etcd it may give a superseded or retired daemon that daemon's own pages.
A node that is cut off from etcd and from the successor does the same. Nothing rests on refusing a read: it is the refusal of writes that protects a successor.

## What we nearly missed

A node that listens answers pings, so hosts took it for a place to write. With three such nodes among five, nine of ten pairs fail. The host already asks for a grant on each new connection until it gets one,
so the mark on those replies now keeps the node out of the choice, with no new request.

A swap disk frees the buffer of a read that must wait, going by which nodes are thought to hold its segment. A starting node with an empty disk would have kept such reads in their buffers for 2 s each.
So its "not found" does remove it from those hints, which no answer depends on.

## How it is checked

No seed could have found this, since the simulator only required reads to end once etcd was back. Now three seeds in ten stop one pool node, take etcd down, reboot all the other nodes, and read every page.
A planted bug that refuses those reads is caught. `lab/sim/run/pool_reboot_test.cc` scripts old, empty and unreadable disks, and `tests/pool_reboot_test.py` repeats the outside check on real processes.
