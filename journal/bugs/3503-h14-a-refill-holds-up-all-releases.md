# H14: A repair does not end after a host has died

Found by an independent tester (a model), in one run of `make test`. Fixed. **The product was at fault,** and release 0.2.0 had no part in it.

## How it showed

In the set-up of `OmissionsAsHoles`, a host frees three eighths of its pages and is killed 2 s later, with one pool node of three. Single copies remained for 120 s.

We played that set-up 96 times on a crowded machine, and saw it once, with the disks in memory. The two nodes' used and single bytes then added up to exactly what the pool had held, so nothing had been packed. The same steps in the simulator showed it in 2 of 15 seeds, and a trace of the rounds gave the cause.

## Cause

A pool node answers `conflict` if one release of a batch is for a copy that is being refilled. It keeps the others. The host took that for a failure, and sent that node nothing for 3 s. A free waits for a round of releases, but passed over a node that was in such a pause. So every free of those 3 s was answered unreleased.

## Fix

A conflict is no failure. The round goes on, and the next one sends that batch again.

## Test

`HostThatDiesAtOnce.AlsoIfItsLastRoundHasMetARefill`. The simulated set-up passes 45 seeds of 45, and `packed_holes_test` is unchanged.

## Cost

That batch is signed again a second later, and not three.

## Wrong guesses

We first blamed the test's 2 s, as for [X17](1017-x17-dead-records-block-second-copies.md). But 15 runs of 15 passed with no wait at all, since a swap disk's free waits for its releases.
