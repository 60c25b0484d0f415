# N817: Records and manifests still outgrow their limits

Found by an independent tester of an earlier fix.

## How it showed

[N715](715-n715-a-record-outgrows-a-swap.md) only moved the limits, and nothing was refused as they were reached. A node past one of them could not boot. There were four:

- A pool node's record in etcd overflowed after about 1,000 retirements.
- It did so after about 130 partners that had each been absent once, and were never retired by force.
- A host's record names every pool node that it has known, except those that have drained. With 96 machines and three signatures, each of which holds a certificate, it had no room left for them.
- A host's manifest overflowed with 500 machines beside the most VMs that a host admits, or with 32,000 alone. The pool ignored it, and the host waited for ever to record its start.

## Cause

Each list grows for the life of the cluster, and its entries are evidence that may not simply be dropped.

## Fix

- A cluster gives out 1,000 numbers for pool nodes. `pool add` and `init` refuse more, say so, and write nothing. No removal is refused.
- Beyond 32 partners, a pool node's record has only a term at each partner's number, in two or three bytes.
- A member's proxy takes requests of 32 KiB, and no longer 16. The largest records that those numbers allow fit into that. It charges a caller for each byte, so no key can fill etcd faster than before.
- A manifest that has no room for its machines has one mark in their place. A host that has seen the mark keeps it, and takes every machine with an empty disk for one that was replaced.

## Test

Each of these fails without its part of the fix: `second_folder_test.NewFolder.test_no_more_pool_nodes_are_numbered_than_a_record_in_etcd_can_name`, `PairingsTest.SoDoesTheRecordOfOneWhosePartnersHaveAllBeenAbsent`, `HostsDiskRecord`, and `ManifestFullOfMachines`.
The records' sizes are computed. No cluster of that many nodes was run.

## Cost

One more field in the registry's format. A connection to a member can hold 16 KiB more.
A cluster that has had 1,000 pool nodes can get no more. It can still replace a machine, by starting its node on another with an empty disk.
A host whose manifest has overflowed needs `--take-over` from then on, to move to a new machine with an empty disk.

## What failed

On paper: refusing a retirement past the limit, which would leave a dead node in the pool for good. And dropping only a manifest's oldest machines, which would let one of them start with an empty disk.
A host's own disk still lists every machine, in 8 bytes each.
Seen on the way: a simulated pool node of 2 MiB that was full stopped for want of room in its journal, when a manifest grew by 24 KB at once. A host adds one machine or VM at a time. That is now [N858](858-n858-a-manifest-stops-a-tiny-pool-node.md).

## Attack

`HostsDiskRecord` was seen to fail against the former limit: its swap takes 20,598 bytes, of the 22,000 that are now allowed. The limit on numbers was run through `init` and `pool add`.

The rest was only read. The largest swap fits the proxy with its keys, and the charge for each byte still holds a key to 400 kB a second. By their sizes, the tests of N715 and N918 still exceed the new limit without their fixes. No swap of over 16 KiB was sent to a real member. Nothing was found.
