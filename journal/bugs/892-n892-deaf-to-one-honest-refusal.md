# N892: A lie makes a node deaf to one honest refusal

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [N843](843-n843-a-lie-makes-a-node-deaf.md). A lie raises a node's incarnation above 2^30, and only one honest peer hears of that. The node loses its disk, and etcd is restored. That peer then refuses the node, and a minute later the two still cannot pair. With a lie of 2^20 they can.

## Cause

Such a number is believed only from two peers.

## Fix

The node had signed that incarnation, and the peer now shows it the signature ([N742](742-n742-one-peers-refusal-is-never-believed.md)). It is believed however high the number is.
A liar still cannot use the numbers up, since it can show only those that the node has really taken.

## Test

`LyingWitness.NorToThatOfOnePeer` fails without the fix.

## Cost

That of N742.

## What failed

Nothing.

## Attack

Read: the number is taken from the proof and not from the refusal, and the proof must name this node and be signed by it, so a liar cannot raise it.
Run, in the simulator only: the test fails with the proof ignored. Nothing was found.
