# W10: An obsolete hand-over counts as proof

Found by the outside review.

## How it showed

etcd was restored from a time when a pool node was away. It had since returned, taken a new term and shared catalogs. Its emptied partner did not wait for it, and a recovery served stale pages.

## Cause

A hand-over was proof as long as etcd had no later term for the absent node ([131](../131-catalogs-are-repaired-too.md)). Nobody else kept that term.

## Fix

Each node tells its peers its term, and they journal it. A node that catches up, and a host that recovers, use the highest term that etcd or any node knows, and rely on a hand-over to an absent node only if every third node has answered ([N611](611-n611-every-witness-of-a-term-is-down.md)).
An emptied node learns its own former term in the same way.

A node uses a new term only once two peers have recorded it. Less cannot do. Take nodes A, B and C, where A has replaced the absent B. In one history B stays dead, and A and a host lose their disks. In the other, B returns unseen by C and shares a catalog with A,
then the same disks are lost, B is down, and etcd is restored. All that runs is alike in both. So either the first history waits for a dead node, or the second is stale, or B shares no catalog until C knows.

## Test

`PoolWitness.AHandOverDoesNotCoverATermThatEtcdHasForgotten`, `NorIfTheNodeThatTookTheTermLosesItsDisk` and `ATermIsNotUsedWhileOnlyEtcdAndThePartnerKnowIt`, and the tests of `WitnessedProof`, fail without the fix.
The review's `stale_after_etcd_restore.py away` passes.

## Cost

A node that was absent for over 10 s, and returns to find only one other node up, shares no catalog until a third is back, or all others are retired. Overwrites of pool pages are refused meanwhile.
A node that has lost data skips an absent peer only once every peer that is present has answered, which may take 10 s if another is down.

## What failed

Nothing.

## Attack

Run: the review's case passes, but a script in which every witness of a term is down served stale pages: [N611](611-n611-every-witness-of-a-term-is-down.md), now fixed.
A witness that drained took its record with it: [N721](721-n721-a-witness-drains.md), now fixed. Only read: one that is emptied takes the catalogs back from the partner, and if it is emptied or retired together with the partner, both wait for the node itself.
