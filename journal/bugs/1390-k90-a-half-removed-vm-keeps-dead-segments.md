# K90: Dead segments stay after the last VM is removed

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md).

## How it showed

Mixed seeds 344363 and 347218 at 4c12ab35 end with a host that has no VM, and still has segments in the pool. Both pass at that commit if a VM is added first.

A script needs no restore and no old disk: the host reboots just after the first commit of a memory VM's removal.

## Cause

That of [Z17](1217-z17-a-rebooted-host-keeps-dead-segments.md): a rebooted host with a memory VM deletes no segment until its first change. The half-removed VM counts as one, and finishing its removal is no change.

## Fix

A VM that is being removed no longer makes a host spare its segments. Its removal is on this disk, so no guest of it lives on at a machine that this one is a clone of.

## Test

`StuckSpace.TheLastVmsSegmentsGoAlthoughItsHostRebootsDuringTheRemoval` failed with all of 24 seeds without the fix.

## Cost

None.
