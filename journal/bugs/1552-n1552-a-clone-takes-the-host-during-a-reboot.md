# N1552: A refused clone takes the host while the rightful machine reboots

Found by an independent tester (a model) of the fix for [K6](1306-k6-a-replaced-clone-takes-the-host-back.md).

## How it showed

A clone with an old disk had its service enabled, and was refused again and again. The rightful machine rebooted. The clone then served, 64 of 64 acknowledged pages read as errors, and the machine with the good disk was told that it had been replaced.

## Cause

The root remembers one former boot, and that alone refused the clone. A reboot replaced it with the machine's own earlier boot. The clone then called for a rival, and got no answer, since a start wrote no root during its 33 s wait.

## Fix

A start answers such a call from the moment that it has an epoch: while it waits for the pool, for an order or for the lease.

The root also keeps the refused boot until the start's first head. Until then its head still names the machine's earlier boot, so no new field is needed.

What is left of K6 stays: a clone in a new boot is not refused while the other daemon is down, or has yet to take an epoch. Nor does a running daemon answer while it owes a roll call.

## Test

`ReplacedClone.IsRefusedWhileItsSuccessorWaitsOutTheLease`, `IsRefusedWhileItsSuccessorWaitsToFenceThePool` and `StaysRefusedThoughItsSuccessorsStartIsCutShort` fail without the fix.

## Cost

A start reads its root twice a second, beside the era.
