# W11: An incarnation is issued twice

Found by the outside review.

## How it showed

A restored etcd gave a pool node an incarnation that it had had before. Its peers took their records of that incarnation for the present one's, and confirmed an old disk. In a second case the node's incarnation stayed below the one that the host's catalogs named,
so a later admission of a joint loss had no effect. Both ended in stale pages.

## Cause

Only etcd kept incarnations rising, and nothing told two of the same number apart.

## Fix

Each incarnation has a random nonce, and a peer's record is excused only if it comes from one that this disk took. A peer refuses a number that it has heard with another nonce, or a lower one ([W7](507-w7-a-replaced-pool-daemon-still-takes-catalogs.md)).
The refused node checks with etcd that it has no successor, takes an incarnation above the peer's without restarting, and catches up. Peers also keep its `complete_since`, which it takes back from them after a loss.

One peer is believed only until it has accepted the node once after a reboot, which is when it could call the disk old anyway. After that it takes two.

## Test

`PoolWitness.AnOldDiskIsExposedThoughEtcdIssuesItsNextIncarnationAgain`, `PoolWitness.AnIncarnationThatWentBackDoesNotHideALaterJointLoss` and `PoolWitnessInTurn.ANodeMayBeKilledAtAnyMomentOfTakingAHigherIncarnation` fail without the fix.
The review's `old_pool_disk_is_confirmed.py` and `incarnation_goes_back.py` pass.

## Cost

None in normal running. The journal and the protocol have new fields.

## What failed

On paper: asking the peers before taking an incarnation. A node would then take no writes while any peer is down.

## Attack

Run: both of the review's cases pass, and so did a power cut and then a kill at each of 80 moments of taking a higher incarnation, followed by the loss of the host's disk. Two ways remained to hide a joint loss, and both are fixed:
[N612](612-n612-an-incarnation-that-only-a-host-heard.md) and [N613](613-n613-a-joint-loss-admitted-too-early.md).
