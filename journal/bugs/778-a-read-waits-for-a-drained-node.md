# A read of a lost page waits for a drained node that etcd lists again

Found by the simulator's random seeds. It is the wait that [N910](910-n910-a-drained-node-that-ran-again.md) leaves, in a phase in which the simulator had no operator.

## How it showed

In seed 38600260 with `--mixed`, swap-ins hung in a cluster that had healed.

## Cause

A node had drained and was gone. etcd then returned to an abandoned history with a start of that node which its departure does not name, so it counted as draining again.
Two other pool disks were lost, with both copies of some pages. The host could not call those lost while a member that may have them was silent. The runbook's remedy is `tierswap pool rm`, which the simulated operator ran only while the cluster would not heal.

## Fix

None in the host. The operator now also does so once a read has waited for 20 s, under the same conditions. The reads must then end, and each lost page must still be one that the faults destroyed.

## Test

No script. The seed was played again.

## Cost

None.

## What failed

Nothing.

## Attack

An independent tester read the change to the simulator, and accepted it. The seed was not played again.
