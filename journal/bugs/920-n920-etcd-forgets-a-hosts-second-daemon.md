# N920: etcd forgets a host's second daemon, and the first takes a write

Found by scripting a suspicion in [N740](740-n740-a-forgotten-start-fences-the-next.md).

## How it showed

A host is started on a second machine, on a copy of its disk, while the first daemon still runs but does not reach the pool. etcd is then restored from before that start. The first daemon acknowledges a free, and the second serves the page's earlier contents.
It also happens if the restore comes between the two starts, so that both are issued one incarnation.

## Cause

While the pool is out of reach, etcd alone records a commit, and only etcd can tell the first daemon of its successor. The successor writes its record back within a second, if it reaches etcd. Until then both serve.

## Fix

Open, and no fix can keep promise 3. Take two runs. In one, the first daemon loses the pool, and nothing else happens. In the other, a second daemon starts as well, and etcd is restored to what it holds in the first run.
The first daemon sees the same in both, and in the first it must take the write. The second daemon sees the same whether or not that write is made, until it asks etcd again, and it must serve without etcd.

Each daemon's clients are on its own machine, and find what they have written there. The first daemon's guests lose their pages when it stops, with or without this bug. The runbook has the first daemon stopped before a host is moved.

## Test

Both tests of `TwoDaemons` are expected to fail.

## Cost

None.

## What failed

On paper: stopping a daemon that finds its own incarnation recorded for another machine, and asking etcd again after fencing the pool. That mends the second story only until the restore comes a moment later, which is the first.
Refusing every write that only etcd can record would mend both, but then no swap disk could swap out to local NVM during an outage of the pool.

## Attack

There is no fix to attack. A reviewer has read the proof and found it sound, for a restore that leaves no trace in etcd. It does not cover what follows: the second daemon overwrites the first one's record, and does not notice the change in it. Nothing was run.
