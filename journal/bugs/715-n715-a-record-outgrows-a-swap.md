# N715: A node's record in etcd grows until it cannot be written

Found by an independent tester of the operator's tools.

## How it showed

A host that booted with a new machine identity each time waited for etcd for ever after about 220 boots. A pool node could not reboot once about 110 of its partners had been retired.

## Cause

A member's proxy takes requests of 16 KiB, and a swap carries a record twice. A host's record listed every former machine, and a pool node's spent 51 bytes on each retired partner.

## Fix

A host's record lists its last 96 machines. Its disk and its manifests in the pool still name all. If the list is full and no manifest reaches back to its oldest entry, a new machine with an empty disk counts as one that was replaced, and needs `--take-over`.

A pool node's record names a retired partner by its number alone, in four or five bytes. Such an entry is evidence, so none is dropped. The limit is thereby about 1,000 retirements in the life of one pool node, and no longer 110.

## Test

`ManyMachines`, and `PairingsTest.TheRecordOfANodeThatOutlivesManyPartnersFitsASwapAndRestoresThem`. Both fail without the fix.

## Cost

One more field in the registry's format. A host without a pool needs an operator to move to a new machine with an empty disk, once it has had more than 96.

## What failed

A larger limit in the proxy was considered. It would let every key fill etcd sooner.

## Attack

The tester's scripts pass with 260 machines and with 125 retirements. After 104 machines, the first and a recent one were refused with an empty disk. A new one was let in with a pool and refused without, as described, and then still served every page from the host's own disk. Nothing failed.

Only read: entries that an earlier build has written are not shortened, so a record that is already too large stays so. An earlier build ignores the new field, and so does not count those hand-overs. Mixed builds were not run. A manifest keeps only 4 KiB for its machines once VMs have filled the rest, which is room for about 500.

[N817](817-n817-records-outgrow-their-limits.md) deals with the limits that were left.
