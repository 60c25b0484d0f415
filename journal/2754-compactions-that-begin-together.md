# 2754. Compactions that begin together

## The problem

With 400 hosts on separate machines ([2753](2753-four-hundred-hosts-on-eight-nodes.md)), reads waited 2.4 and 2.9 s in the same four seconds of two runs, five seconds after a node was lost.

The first guess was the loss: reads time out after 5 s, and witnesses are replaced then. But the nodes' disks showed reads rising from 75 to 700 MB/s for a second and a half, on every node, while writes nearly stopped. It was 25 s after the load began, in which each host had overwritten as much as it had in the pool.
So all had reached the half of garbage at which they compact. A compaction read its 16 sources at once, and each whole. That is 32 MiB a host, with no permit, and faults queued behind it on the nodes' links.

The benchmark's hosts start together, which real ones do not. But a storm that ends, or VMs that are deleted on many hosts, make garbage everywhere at once too.

## Options

| Option | Read p99; longest (separate machines) | |
|---|---|---|
| As it was | 596; 2,880 ms, and 410; 2,440 ms | |
| **One full segment's worth at a time** | 218; 1,210 ms (one run) | Chosen. Small segments are still read together |
| **And no compaction that the host does not need, while the pool is busy** | Not measured alone. With other changes: 218; 1,910 ms, and 130; 529 ms | Chosen. One that it needs, as in a tight pool, goes ahead |
| Vary the threshold from host to host | Not built | It would hide the effect in the benchmark, and not after a real storm |
| Read only the live records | Not built | A source has about 130, and calls cost more than bytes |
| Permits for long reads | Not built | It is the complete cure, since 400 hosts can still ask for 800 MiB together. It needs a change to the protocol |
