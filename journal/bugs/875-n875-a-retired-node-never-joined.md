# N875: A node that was retired by force is recorded as one that never joined

Found by an independent tester of the operator's tools, by reading the code.

## How it showed

A pool node joins, dies and is retired by force. etcd is restored from before it joined, and the operator repeats `pool rm --force`, as the runbook says. If the pool had not yet put the retirement back, the command recorded the node as drained.
A recovery that goes by that record does not count the node as a lost disk, and so could accept an old catalog. The wrong record was reproduced; a stale page was not sought.

## Cause

The command asked whether any pool node still relies on that node. None relies on one that it knows to be retired.

## Fix

A pool node's status also lists the members that it knows were retired by force. If any lists the node, or the node itself answers, the command takes it neither for one that never joined nor for one that drained.

## Test

`Retirement.ByForceIsNotRepeatedAsThatOfANodeThatNeverJoined` fails without the fix.

## Cost

One field in a pool node's status. A node that was broken into can make a retirement count as forced, as it already could.

## What failed

Nothing.

## Attack

On real processes, a forced retirement was repeated after a restore of etcd from just before it, and the cluster was healthy. A restore from before the node joined was only read. Nothing was found.
