# N2122: A drain of packed copies onto a node of 0.2.0 stalls

Found by an independent tester (a model) of the pool's fixes, on real processes. It came with the fix for N1983.

## How it showed

A stopped host's copies were packed while a node of 0.2.0 was down. That node returned, and another was drained. The drain stalled until the old node was upgraded. `status` blamed a lack of room, with 100 MiB free, or said that a key had been misused and should be revoked.

## Cause

From reading: the old node gets the omissions as holes, and `add_reply` counts no holder whose damage differs from the asker's.

## Fix

Open in part. `status` now names the node to upgrade and the host to start, and blames no key beside such a node. The drain still waits.
To try: count such a copy if its holes are only those omissions. That was not done, since 0.2.0 cannot say which records it has.

## Test

`OmissionsAsHoles.test_a_drain_onto_that_node_ends` is expected to fail. `NodeOfProtocol6.IsNamedByADrainOfPackedCopies` checks the advice.
