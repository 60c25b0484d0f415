# What we learnt of hierarchical swapping, and why this is a cluster

## The problem

Kestrel's guests believe they have 187.5 TiB and are given 117 TiB. The other 70 TiB must live somewhere
that answers in microseconds and loses nothing that it has acknowledged.

## What others found

We read abstracts and published notes, not every full paper, and reproduced none of their figures.

| Work | What we take | What we leave |
|---|---|---|
| SwapX (Zhu et al., IEEE Access 2017) | Host DRAM, host NVM and a pool, chosen by access pattern; a manager that forwards | It is judged on energy, and its abstract says nothing of failures |
| Infiniswap | Space is mapped ahead in large pieces, on the emptier of two nodes, with no coordinator | Its fallback to disk, which costs a third to a half of the speed |
| Leap | Most faults of a scanning program can be predicted from the last few | One trend for a whole process: guests run several scans at once |
| Hermit, Canvas | Eviction stays off the fault's path; tenants do not share a queue | Kernel changes |
| Nomad, HeMem | A move is a transaction that a write may abort; moves go in batches | |
| Hydra, Carbink | Remote memory needs compaction | Erasure codes: Kestrel wants two copies, and a fault should ask one node |
| Google's far memory, Meta's TMO | Age for each job, compression, steering by stall | Neither survives the loss of a machine |

None of them promises durability, replication and quotas together, so those parts are our own.

## What the arithmetic says

- An acknowledgement means durable, so DRAM can only be a cache. It adds speed and no room.
- Two copies turn 48 TiB of pool into 61 GiB a host, against 180 GiB swapped out. Local NVM is the large
  tier, and the pool takes the cold remainder. The common path must therefore not touch the network.
- A host has 47 million swapped pages, and a pool node 1.6 billion. Hosts can index pages; pool nodes
  can only index segments.

## Why a cluster

| Option | Verdict |
|---|---|
| Local tiers only | Each host needs NVM for its own worst day. A storm hits 100 hosts in 400, so three quarters of that reserve is idle even then |
| One central swap server | 100 storming hosts send 50 GiB a second, twice what one node's links carry; and its failure stalls 12,000 guests |
| Local tiers, and a pool of nodes that each grant their own space | The reserve is shared, bandwidth grows with the nodes, and no grant needs agreement. **Chosen** |
