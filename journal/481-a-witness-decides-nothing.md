# A witness decides nothing, and logs its records apart

## The problem

[The ledger](475-one-ledger-for-each-host.md) sends each commit of a swap disk to four witnesses. With 50 hosts for each pool node, a node is the witness of 200 hosts, and gets up to 100,000 records a second.
Its journal cannot take those. Each commit there waits behind megabytes of segments, then takes a second sync, and applies every record on the node's one loop.

## Where records are stored

| Option | Outcome |
|---|---|
| The node's journal | Built first, and kept for whole catalogs, manifests and every unusual case |
| A second file, with its own journal and thread | It needs a size, quotas between hosts, a second rollback marker and a migration, and two files can go back apart. Not built |
| An opaque log for each host, with snapshots from the host | Repair could no longer drop segments that a catalog proves dead. Not built |
| A write-ahead ring in front of the journal | Chosen |

The ring takes 1/256 of the disk, up to 32 MiB. Connections' threads append to it under one lock, and one synchronous write makes a batch durable. Every 100 ms the loop folds each host's records into one.
So the loop's work follows the number of hosts and of changed segments, and not that of records. The room for catalogs is accounted for as before, and a disk of 0.1.0 needs no conversion.

The ring has one copy, since it holds only a moment's records. A node that finds a batch missing, by a later batch or by the rollback marker, takes new ids, and hosts count it as a lost witness.

Its gain has not been measured. In two short runs of `bench fleet --guests nbd` with 4 hosts for each node, the busiest pool thread used 16 and 23% of a core.
The disk was saturated by other work, and commit p99 was 0.8 s in the second. Slow syncs make larger batches, so those shares flatter it.

## What else a pool node does

| Before | Now |
|---|---|
| After a reboot, half of its peers confirm its disk, and it takes counters and catalogs back from all | It draws a new boot id |
| After a loss, it hears every peer, or proves a hand-over by terms, and admits joint losses | It draws a new disk id, and copies from the peers that answer |
| It relays catalogs, makes third records, and imports counters from etcd | Hosts write to each witness |
| It refuses a peer's earlier incarnations | A second process has another boot id. The first stops when it reaches etcd |
| A draining node pushes catalogs and terms | Staying nodes pull whatever has fewer than three holders, and the drain waits for two |

That is 1,225 lines in place of 2,789. Signed departures stay. They keep a drained node that has run again from being dropped with segments that only it holds.

## What it costs

- A host that is down while most of its witnesses drain needs an order, although nothing was lost. No pool node can change a host's set.
- A replaced process of a pool node that cannot reach etcd can still take one copy of a segment. Repair replaces it once the partner learns the new address.
- Each node lists its peers' ledgers every second, about 50 bytes for each host.
