# K18: A host waits for an order after most of its witnesses have drained

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

A host loses power. Three of its four witnesses drain in good order. The host then waits for an operator, although its disk is current and no page was lost.

## Cause

Only a running host changes its set of witnesses. A start counts each one that has left as lost, and a lost majority needs an order (rule 8).

## Fix

A drain now [bequeaths its heads](1304-k4-a-drained-witness-is-not-asked.md), with the disk id under which it took them. A witness whose bequest a start sees, under the id that the root names, has lost no head. So it does not count towards a lost majority.

## Test

`LedgerLimits.AHostStartsAfterMostOfItsWitnessesHaveDrained` was the expected failure. Spin finds no stale page with five nodes, three drains and an old pool disk, and no order with two drains of three witnesses.

## Cost

That of K4. Two orders stay. Witnesses that have lost their disks have lost their heads, so nothing shows that the host's disk is current. And a host that has also lost its own disk needs `trust-catalog` after three drains, since the root does not name the nodes that took the catalog over, and their losses would not show.
