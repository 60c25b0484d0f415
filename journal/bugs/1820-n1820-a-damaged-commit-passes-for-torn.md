# N1820: A damaged last commit passes for torn, although a pool node knows of it

An untried lead from an earlier reading of the code, repeated in the simulator.

## How it showed

Only an external etcd recorded a write, and the pool nodes read that root. The host lost power, the write's record was damaged, and etcd went back. The host then gave up all its local pages, where one was damaged.

## Cause

A start keeps a damaged last commit if anybody has heard of it. It looked only at the root and at the members' own heads. The verdict also looks at drained nodes and at the roots that nodes have seen, and so called the disk old.

## Fix

Both look at every head.

## Test

`LoneEvidence.KeepsADamagedLastCommitFromPassingForTorn` fails without the fix.

## Cost

None.
