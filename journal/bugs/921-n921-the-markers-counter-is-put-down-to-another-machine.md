# N921: The rollback marker's counter is put down to a replaced machine

Found by the simulator's random seeds.

## How it showed

In one of 500 seeds of `tierswap sim --mixed`. A host had moved to another machine, and etcd was restored from before that. The host lost its disk, began to start, and lost power.
It then refused to start, with "this machine was replaced". [N741](741-n741-a-moved-host-is-taken-for-the-replaced-one.md) had seen this once.

## Cause

A start writes the highest counter that it knows of into etcd, with its new incarnation. The rollback marker's counter names no machine, so the restored record went on naming the former one, which then seemed to have got furthest.

## Fix

The marker's counter counts as reached on this machine.

## Test

`ForgetfulRegistry.NorIsAHostThatHasMovedAndThenLosesItsDiskInTheMiddleOfAStart` fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Read, and nothing found: only a start on this machine writes its marker, and a counter of another machine that is further still wins. Its test was run. Nothing was run with real processes.
