# X19: A witness that cannot read its record log says that it has lost nothing

Found by an independent tester (a model) of the ledger.

## How it showed

In a pool of two, the host and the pool lost power just after a write. One node came back empty, the other with one unreadable block, and the host with an old disk. The host served the page's earlier version.

## Cause

The replay took unreadable sectors for zeros, and so for the log's end. Only the rollback marker would have shown the missing batch, and the reboot had erased that. The witness kept its disk id.

## Fix

Without its marker, a node calls the log whole only if it has read all of the ring. Otherwise it draws a new disk id, as after any loss.

## Test

`LoggedRecord.IsMissedAfterARebootIfItCannotBeRead` fails without the fix. `IsNotSuspectedInABadBlockThatTheMarkerRulesOut` shows that a restart keeps its ids. The tester's script now passes.

## Cost

A node that reboots with a bad block anywhere in the ring, which is at most 32 MiB, counts as a witness that has lost data. Its segments stay. The ring's next lap rewrites the block.
