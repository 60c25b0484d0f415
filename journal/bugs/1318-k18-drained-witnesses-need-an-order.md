# K18: A host waits for an order after most of its witnesses have drained

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

A host loses power. Three of its four witnesses drain in good order. The host then waits for an operator, although its disk is current and no page was lost.

## Cause

Only a running host changes its set of witnesses. A start counts each one that has left as lost, and a lost majority needs an order (rule 8).

## Fix

Open. None was tried. Have a drain hand over its heads, with a signed word that it did. Having the drain command rewrite the host's set was rejected earlier.

## Test

`LedgerLimits.AHostStartsAfterMostOfItsWitnessesHaveDrained` is expected to fail. In the simulator it failed with all of 12 seeds, and passed without the drains.
