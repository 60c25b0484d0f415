# N625: An emptied etcd hides a drain from `pool rm`

Found by a reviewer who attacked another fix.

## How it showed

In a simulated mix of faults. A node has drained and is gone. etcd is emptied, a second node goes back to a disk from before the drain, and a host loses its disk. The operator repeats `pool rm --force`, as the runbook says.
The drained node then counted as a second lost disk, and the only way on deleted every pool page of that host.

## Cause

[L17](537-l17-a-finished-drain-is-forgotten.md) has the command ask the pool whether the node had drained, but it did so only for a node that etcd lists.

## Fix

It asks for any node that is not known to have left.

## Test

`ForgottenDrainInAnEmptiedEtcd.RepeatingTheRemovalBringsEveryPoolPageBack` failed without the fix.

## Cost

One more round of questions when a node that never started is retired.

## What failed

Nothing.

## Attack

Only read. Nothing was found.
