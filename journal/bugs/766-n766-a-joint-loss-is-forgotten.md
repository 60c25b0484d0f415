# N766: A joint loss is forgotten

Found by the simulator's random seeds.

## How it showed

In seed 38102626 with `--mixed`. Both nodes of a host's catalogs came back on old disks, and admitted their joint loss. 0.2 s later one of them lost its disk again, and etcd was restored.
When the host recovered, only one node was in doubt, so it went by a catalog that was 25 behind the last. It lost pool pages, and in a script it serves a stale one.

## Cause

An admission was in etcd and on the node's own disk before it counted, but reached its peers only with its next counter, up to 750 ms later.
The partner had caught up by then, so the second loss looked like a single one.

## Fix

A node has two peers record its admission, or all if it has fewer, before it answers its partner or counts that as heard. After another loss it learns the admission from their reports, as before.

## Test

`PoolWitnessInTurn.AJointLossIsRememberedThoughEtcdAndOneOfTheTwoForgetItAtOnce` reads a stale page without the fix.

## Cost

Catching up after a joint loss takes one more round trip and commit. It needed every third node's report already, and now needs two peers once more.

## What failed

Nothing.

## Attack

An independent tester emptied two of four pool disks together, four times on real processes, and killed or rebooted nodes at random while they caught up. The pool became healthy each time.
The test reads a stale page without the fix. The second loss just after an admission was played only in the simulator. Nothing was found.
