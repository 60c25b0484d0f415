# X24: A recovery believes a VM's damaged record in etcd

Found by an independent tester (a model).

## How it showed

A host lost its disk, and one bit flipped in a VM's record in etcd. With vm0's name turned into vm1, vm1's address served some 4,000 of vm0's pages. With a bad size, the daemon aborted when a client used the VM.

## Cause

Those records bear no tag. The sealed manifest had the VM right, but a recovery took only a later quota from it, and journalled the rest of etcd's record unchecked.

## Fix

The manifest wins for each id that it lists. etcd can only add that the VM was removed, became memory or got a later quota.

Each record must also pass an admission's checks of size and quota. One that the manifest lacks must be the record under its own name. Otherwise the recovery waits, and says which record is damaged.

## Test

`DamagedVmRecord.TheManifestPutsRightEachByteThatStillParses` flips a bit in each byte of the record in turn. Without the fix, 67 of them changed the recovered VM. `WithoutAManifestTheHostWaitsForAGoodOne` covers a host without a pool.

## Cost

One more read of etcd for each VM that the manifest lacks.

## U54: Damage that an admission could have written

What only etcd had could still be wrong in such a way, as with another quota or rate. The simulator repeated that. Since 0.5.0 a host writes a checksum into each VM's record, and adds it to its older records at its next start. A recovery waits at a wrong one, unless the manifest has that VM with the same quota. `DamagedVmRecord.AlsoIfAnAdmissionCouldHaveWrittenIt` shows it. It costs one field, and catches damage but no forgery.
