# N611: Every witness of a term is down

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [W10](510-w10-an-obsolete-hand-over-counts-as-proof.md). In a pool of four, two nodes return while the fourth is down, and take new terms. etcd is restored from their absence, and the first node loses its disk.
It can ask only the fourth, relies on the obsolete hand-overs, and calls itself caught up. A later recovery served stale pages, although only one pool disk was lost.

## Cause

A term is recorded by two peers, but the word of any one third node was taken for proof that there was no later term.

## Fix

A hand-over counts only once every third member has answered, both for a node that catches up or has rebooted and for a host that recovers.

## Test

`PoolWitness.AHandOverCountsForNothingWhileAWitnessOfALaterTermMayBeDown` and `WitnessedProof.AHandOverIsVoidWhileAnotherWitnessIsSilent` fail without the fix.

## Cost

A node that reboots or loses its disk while two others are away stays silent for a recovery until one of them is back or retired. A host's recovery waited for that already.

## What failed

A script in which only the host lost its disk showed nothing, since a host starts a recovery only once all nodes but one have answered it.

## Attack

Read only: `vouch_for_terms` and the host's `are_terms_known`, with thirds that are silent, catching up or retired. Nothing was found.
