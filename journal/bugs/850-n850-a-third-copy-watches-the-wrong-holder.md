# N850: A third copy watches the wrong holder

Found by a test that failed during other work.

## How it showed

The test of [B5](585-b5-third-copies-after-a-rebalancing.md) failed in 5 of 60 random streams. Up to eight third copies stayed for a minute, until the periodic check. In a nearly full pool that refuses writes.

## Cause

A new node had got copies from one old node, went away, and came back just as that node's choice was about to expire. It asked while the segments were still outgoing, so it had to keep them.
As their partner it noted the other old node, which was least likely to give its copies up. When the move was given up, only the first node raised its inventory version, and nobody asked again.

## Fix

A copy that two others outrank, one of them outgoing, takes the outgoing one for its partner (`Repair::partner_to_watch`). That node raises its version however the move ends.

## Test

`RepairingAnUnevenPool.AThirdCopyGoesWhicheverHolderEndsItsMoveLast` fails without the fix, in 3 of its 70 runs.

## Cost

One more replica query for such a segment when its move ends.

## What failed

Watching a draining node as well made the others keep room for copies that they had already, and refuse writes. A drain is not given up, so it is left out.

## Attack

Read, not run. The change only chooses whose version prompts the next query. It does not touch the test that lets a copy be deleted, and the node that it watches is a holder. Nothing was found.
