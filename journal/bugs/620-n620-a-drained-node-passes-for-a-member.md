# N620: A drained node and an empty one pass for the whole pool

Found by a reviewer who attacked another fix.

## How it showed

In a simulated mix of faults. A node has drained and still runs. etcd is emptied, and a host and a pool node lose their disks. The drained node and the empty one are the first to write their records back.
The host took itself for new, and served without its VMs or its pool pages. The empty node could also end its catching up without having heard any member.

## Cause

[W8](508-w8-a-recovery-from-no-pool.md) waits until two nodes are known, and a catch-up or a reboot until another is. All three counted nodes that have left.

## Fix

They count only members. Neither a drain nor a retirement leaves fewer than two.

## Test

Both tests of `ForgottenPoolAfterADrain` failed without the fix. The seed that showed it passes, but any change moves the seeds.

## Cost

None.

## What failed

Nothing.

## Attack

Only read. Nothing was found.
