# L20: A node that keeps restarting never repairs

Found by the outside review.

## How it showed

An outside review killed one pool node for good, and restarted its partner every 8 s. After a minute the partner had made no second copy.

## Cause

A peer is absent after 10 s of silence, and each start began that count anew.

## Fix

`SilenceLog` journals each peer's silence, second by second, and a restarted node goes on counting from there. A peer still gets 2 s to answer after each start.
Asking the other nodes would need no journal, but fails when all of them restart together.

## Test

`Repairing.NodesThatKeepRestartingStillReplaceADeadPartner` restarts all survivors, and failed without the fix. `Repairing.AnOutageThatHasEndedIsNotAddedToTheNext` guards against needless copies.
The review's `restarting_node_never_repairs.py` now passes.

## Cost

Up to ten small commits on each node when a peer falls silent, and a new kind of change in the pool node's journal.

## What failed

Nothing.

## Attack

**Nodes that stayed up for 1.5 s at a time never repaired.** They journalled no silence under 2 s, and after each start gave the dead peer 2 s more, and 2 s for connections to return.
A peer that has not answered since the start is now journalled from its first second. Its silence goes on adding up across restarts, and at 20 s the node no longer waits for it at all.
`Repairing.NodesThatStayUpForOnlyAMomentStillReplaceADeadPartner` failed before. The cost is a needless copy if that peer has come back while this node was down.

**A node that never served for a whole second journalled nothing,** and so repaired nothing. It now journals the peers that have yet to answer as soon as one has answered, and rounds their silence up, so each run counts for a second at least.
Once it has stopped waiting, it repeats a pass of its repair as soon as a further peer answers, instead of 200 ms later.
`Repairing.NodesThatStayUpForUnderASecondStillReplaceADeadPartner` and `Repairing.SoDoesOneThatStaysUpForLessThanThePauseBetweenTwoPasses`, whose runs last 50 ms, failed before.
`Repairing.ManyQuickRestartsCopyNothingOfPeersThatAreUp` guards against needless copies. The cost is a few small commits at each start, and that twenty quick restarts make a silent peer absent in less than 10 s.

That last fix was only read, and nothing was found. A peer that is taken for absent too early costs a copy or a hand-over, and deletes nothing.
