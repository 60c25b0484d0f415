# 2721. Fan-out in place of the relay

## The problem

A host sent a segment to one node, which relayed it to a partner. [352](352-intake-again.md) kept that to spare the host's cores. Since then, a node may be broken into, so the host hashes and signs each put, and the partner hashes it again and signs a receipt. SHA-256 does 1.3 GB/s, where AES-GCM does 3.5. So the relay spares the host much less, and it is a third of a node's work.

## Options

| | A node, for each stored byte | The host, for each byte of a segment | The host's link |
|---|---|---|---|
| Relay | Decrypts it. Encrypts and sends half, and hashes the other half | Hashes it, and encrypts it once | Once |
| **Fan-out:** the host sends to both | Decrypts it | Copies it, and encrypts it twice | Twice |
| Relay with a MAC under a key of the host and the partner; not built | Decrypts it. Encrypts and sends half | Encrypts it once, with a MAC | Once |

The third needs a new key for each pair, and keeps the sending and its copies, so it cannot reach fan-out's cost on the node.

On processes, with `bench intake --nodes 2`, on a machine with a load of 50 to 120. Each pair ran one after the other. The cost includes the probe's reads, and the second row includes [the change to the copies](2722-from-the-socket-to-the-disk.md). A first trial of fan-out alone took a node from 2.5 to 3.1 ns down to 1.7 to 2.1.

| ns for each stored byte, two runs | A node | The hosts | MB/s a node |
|---|---|---|---|
| Relay | 4.85; 6.06 | 1.84; 1.96 | 116; 84 |
| Fan-out | 2.60; 3.37 | 1.76; 1.96 | 168; 112 |

The same on a quiet machine with 32 cores, with eight senders, in the order relay, fan-out, fan-out, relay. Fan-out here also has [bounded writes](2723-reads-beside-long-transfers.md):

| ns for each stored byte, two runs | A node | The hosts | MB/s a node |
|---|---|---|---|
| Relay | 3.24; 3.30 | 1.30; 1.35 | 611; 548 |
| Fan-out | 2.01; 2.07 | 1.73; 1.76 | 790; 712 |

The busy machine had suggested that the host pays nothing, which was wrong. It pays a third more: 0.85 ns for each byte of a segment, or 0.23 of a core in Kestrel's storm (paper). The two nodes save 2.5 ns for that byte, and there are 8 of them to 100 storming hosts. So fan-out was chosen.

The host's link carries twice the bytes, which in Kestrel's storm is 4.3 Gbit/s in place of 2.1 (paper). A fault's request has its own connection, which the kernel sends first, and its answer travels the other way.
**What a saturated link does to faults was not measured.** The test of a crawling link, on real TCP, passes unchanged.

## A permit for both nodes

A first trial of fan-out failed two of the overload tests. With one slow disk, a guest waited 1.31 s. The first node had closed the permit when its own copy was durable, so its window towards a slow partner stayed wide open, and uploads queued in that partner.

| Option | Why not |
|---|---|
| A second permit, from the second node | Another round trip, and a host holds one permit while it waits for another |
| The first node asks the second to say when it has the segment | The second must keep questions about puts that have not arrived, for as long as a slow link takes |
| **The host returns the permit once both have answered** | Chosen. It is one short message, and the window measures the pair, exactly as with the relay. A permit that is not returned lapses after a second, as an unused one does |

Simulated, with the tests unchanged:

| `OverloadedPool` | Share of the best: relay ([2543](2543-the-least-window-of-uploads.md)) | Fan-out | Longest wait with fan-out |
|---|---|---|---|
| Intake is the limit | 0.95 | 0.95 | 0.19 s |
| Disks are the limit | 0.92 | 0.92 | 0.14 s |
| A node loses power | 0.72 | 0.72 | 0.27 s |
| A disk turns ten times slower | 0.74 ([465](465-upload-permits.md)) | 0.74 | 0.37 s, against 0.24 to 0.34 |

## How the nodes know their partner

Each node notes which process holds the other copy, by its inventory version. Hosts already carried puts between nodes that cannot reach each other ([583](bugs/583-b3-a-split-pool-refuses-writes.md)), after asking both for their versions. The first trial cached those, so the first put after a restart failed.
Now the permit has both, as the first node knows them from its heartbeats. That costs no round trip, and the host checks that both answers come from those processes. A carried put also gets the relay's stricter check for a daemon that has been replaced.

A node of release 0.3.0 gives a permit without versions, and then relays. As the second node it takes a carried put as it always has. So no option or version check is needed.

## What stays, and what it costs

The relay stays, for refills, for hosts and nodes of 0.3.0, and for a put without a permit. Refills are short, and their two nodes must agree on who may have missed one.

- If the partner's version rises between the permit and its put, the first node may ask about the segment too early and make a third copy. With the relay, the question travelled behind the put. The extra copy goes when either version next changes, or with the segment.
- If one node refuses a put, the other's copy stays until the host drops it, a round trip later. If one falls silent, that takes up to 10 s.
- A host on a crawling link demotes half as fast.
