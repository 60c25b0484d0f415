# 2750. A fleet benchmark with real sizes

## The problem

`bench fleet` ran the shipped protocol, but its sizes misled in both directions, and it could not say where the time went.

| It had | It has now | Still unlike a real cluster |
|---|---|---|
| Segments of 240 KiB, in extents of 16 KiB | Puts of 1.8 to 1.9 MiB on average, in extents of 128 KiB | |
| Buffered files, which answered every read from memory | Direct I/O, with no added latency | |
| Repair paced at 64 MiB/s | The 384 MiB/s of a node of 6 TiB | |
| A storm queue of 131,072 pages, which made waits 32 times too long | The pager's 4,096 | |
| Storming shards, whose loops were the limit at 62,000 to 70,000 pages a second | `--senders` too | They have no ledger, and keep only their last segments |
| 12 MiB a host in the pool | 24 MiB, or more with `--host-nvm` | A real host has 61 GiB, and lists 31,000 segments. Eight test disks hold 160 MiB a host at most |

## Real extents on a small disk

A node's extents and its pace of repair follow its size, and reach Kestrel's only from 512 GiB.

| Option | Result |
|---|---|
| Give every disk from 4 GiB the large extents | Rejected: it changes small pools for a benchmark's sake, and they would waste more on rounding |
| Have the benchmark write a superblock before the node starts | Rejected: across machines that is one more step on each node, and it does not set the pace |
| A setting that every new config lists | Rejected: earlier releases refuse a config with a key that they do not know |
| **`nvm_acts_as`, which a config lists only if it is set** | Chosen |

With those extents a shard makes full segments by itself, since it aims for 16 pool blocks. It chooses among 32 of its own extents and takes their coldest quarter, so it needs 64 MiB of NVM to find 2 MiB. That is the new default.

## Storm senders

A sender is the shipped `PoolClient` with no shard around it. So it asks for credit and permits, chooses nodes and hedges as a host does, and follows any change to that protocol. A sender that spoke the messages itself, as `bench intake` does, would be cheaper still, since it could skip the summary's digests, but would be a second copy of those rules.
It stores a fixed amount, so the storm has an end that can be timed. At its end it reads back records of the segments that it has kept.

## Where the time goes

| The report gives | From |
|---|---|
| When half, 90% and all had finished the start, the fill, the load, the storm, the repair and the check | Each host's own times, and each node's status four times a second |
| What the last ones waited for | The time from each request to its reply, by kind and by node |
| Each machine's shares of computing, kernel, stolen and idle time, its busiest thread, its disk and its network | `/proc` |
| For each second: the share done, the longest waits, and the node with the slowest read | The generators |

The kernel's share is not split into sending and disk, since `/proc` does not tell them apart. Calls to etcd are not timed: they are the part of a start that its requests to the pool do not explain.

Two wrong turns. Requests that never got a reply were first counted until their connection closed, so a dead node seemed to be what every host had waited for. And the first run on separate machines spent 189 s admitting 12,000 VMs, so `--vms` gives a host fewer, with the same pages and load.
