# Retiring dead machines

## The problem

A machine that died for good could not be taken out of the cluster. An outside check killed a host that had one VM with a quota of 100 MiB. The VM's name stayed
taken, its reservation made the pool refuse a 64 MiB VM on another host, and `status` never said healthy again. With a dead pool node it was worse: any
node that later lost its disk stayed `catching up` for ever, because catching up means hearing from every member.

We cannot know that a silent machine is dead. So whatever removes it must also hold when the machine comes back, when some pool nodes were down at the
time, when one returns with an old disk, and when etcd is restored from an earlier backup.

## Where the decision is recorded

All options were compared on paper.

| Option | Why not, or why |
|---|---|
| The command tells each pool node to drop the host | A node that is down misses it, and one with an old disk brings the segments back |
| Erase the node's records in etcd | Nodes deliberately write missing records again, which is how a restored etcd heals. Absence cannot mean removal |
| A flag in the node's own record | The node may write that record, so it could clear the flag. The gate would need rules for single fields |
| Raise the host's epoch to the maximum | This reuses the fence, but a fenced host takes its disk for an old one and recovers, and it does nothing for pool nodes |
| **A key of its own, `retired/host/3`** | No node has any right under `retired/`, so the gate needed no new rule to protect it. It costs a second range read whenever a node reads the member list |

Writing that key is the only step that cannot be repeated or undone. Pool nodes read it within a second, journal it, and drop what the host had. The command
erases the host's other records afterwards, so an interrupted run leaves a host that is already fenced, and a second run finishes the job.

A restored etcd is handled as it already was for a drain ([095](095-what-more-seeds-found.md)): each pool node repeats what it has journalled in its own record,
and two such records count as the key. The price is that two stolen pool keys can retire a host. They could already make any pool node count as gone.

## Keeping a retired host out of etcd

A host that is still running writes its VMs' records back every 30 s, and could take a name just freed. Having it check for its own retirement first leaves a window between
the check and the write, and trusts the node that we are fencing. Having the gate keep a list makes the gate stateful, and still leaves a window. Instead the gate adds one
comparison to each transaction that it passes on: the caller's key under `retired/` must be absent. etcd evaluates it atomically with the write, at no extra round trip.

## Telling the node

A node learns of its retirement from etcd, before it opens its disk and then regularly, or from a pool node's refusal. A host believes one pool node, since one
can already fence it. A pool node waits for two, so that one stolen key cannot stop the whole pool. On stopping, the node erases the mark in its runtime folder. Otherwise a
service manager would restart it, and with etcd down it would serve for a moment each time.

## What we got wrong

- **`pool rm` first returned as soon as etcd had the key.** A test stopped etcd right after the command and woke the retired node, which then ran on for the test's full two minutes: no other node had
  read the key yet. Both commands now wait until every pool node that answers has acted, and name those that did not.
- **We took a forced removal for a drain that ends at once.** It is not: a draining node first hands over its catalogs. With retired nodes in the simulator's storms, one seed in
  5,000 returned stale data and one in another 1,000 lost a page. In both, a host recovered from a lost disk just as a pool node was retired, and recovery did not count that node among those that might have held the
  newest catalog. That is why a member has a `retired` flag beside its state.
- **A refusal is relayed.** A pool node passes its partner's reply to the host unchanged, so "you are retired", meant for the pool node, would have stopped an innocent host. We found
  this by reading; such a reply now becomes `unreachable` where it arrives.

## Measured

On local processes, with five pool nodes, on a busy machine, one run each:

| | |
|---|---|
| `host rm --force` of a dead host with 61 MiB in the pool, until the space is free | 2.9 s, of which 2 s is waiting for the host to answer |
| `pool rm --force` of a dead node that held 13 MiB | 2.5 s, with the same 2 s |
| From there until every segment has two copies | 0.1 s |
| A retired host, started again, until it has stopped | 0.05 s |

In 4,000 simulated seeds, 1,007 dropped a retired host's segments, 746 had a request from a retired node refused, and 678 interrupted a removal. Two planted bugs
check the checker: a node that keeps a retired host's floor, and one that goes on serving that host. Seeds 18 and 4 caught them.
