# A benchmark that spans machines

## The problem

Power loss, partitions and the pool's throughput cannot be judged where every node shares one kernel, one disk and one set of cores.
But `bench` was one process that owned the nodes, the guests and the clock.

## Options (on paper; only the last was built)

| Option | Trouble |
|---|---|
| A leader, with a follower on every machine | The partitions that we test would cut it off too, and it is a remote shell to secure |
| Barriers in etcd | Loads the thing that is measured, and stops when its quorum does |
| **Parts that share only a scenario and a start time, and a merge afterwards** | Clocks must be set, and faults come only as punctually as the operator's tools |

The merge puts the parts' tallies and histories back into the memory that a local run would have filled, so one piece of code judges both.
A part watches only its own host. Had each taken the usual status sample, 400 hosts would have made 160,000 handshakes a second.

A host that loses power takes its guests with it, and with them the only account of what it acknowledged. So histories can be kept in
mapped files, and a part that finds them reads back every page of every disk. `tests/parts_test.py` shows that this notices a disk that did not survive.

## What failed

The first rehearsal admitted no guest. A part that sees only its host finds "reaches every pool node" true of a pool of none.
It now waits for the scenario's number.

## What it found

The results are in [docs/scale.md](689-figures-before-the-fixes.md#on-separate-machines), and [056](056-an-overloaded-pool.md) has two faults of design. A third was small: from a one-core machine,
`status` called all of 400 healthy hosts down. Its 411 handshakes share one thread, and took 1.6 s against a patience of 1.5 s. The patience now grows with the cluster.

## What is weak

The histories must lie on storage that the power cut spares. A memory guest that dies leaves nothing to check. No lost page is excused,
so a host's lost disk cannot be part of such a run.
