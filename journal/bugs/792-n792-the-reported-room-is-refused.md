# N792: A VM of the reported room is refused

Found by a test that failed during other work.

## How it showed

A VM with exactly the `room_bytes` of an idle host was refused. It began when signatures made a pool node's state larger.

## Cause

A pool node keeps blocks for its journal, by the size of its state. Its record of a first reservation made that one block more, so it could grant one block less than it had offered. Any size of the state just below such a step did that.

## Fix

The reported room leaves out two blocks of each node.

## Test

`api_test.Scheduler.test_the_room_is_what_a_host_admits_and_shrinks_as_others_reserve`, which failed in eight runs of eight without the fix.

## Cost

`room_bytes` is lower by about a block for each pool node. Admission itself is as before.

## What failed

Nothing.

## Attack

Read: the margin changes only the reported room, cannot go below zero, and takes nothing from a reservation that is already held. That two blocks are enough for every size of a node's state was not checked. The test was run again, and passed.
