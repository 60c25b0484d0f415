# N940: Third copies count as a host's use, and its writes are refused

Found by an independent tester who attacked the fix of [N702](702-n702-a-host-takes-reserved-room.md), which caused it.

## How it showed

On real processes, with honest nodes. Two hosts had reserved all of a pool of three. One was idle, and the other had used 93% of its quota. A pool node was down until its copies were repaired, and then returned.
With half of the pool free, writes within the quota were refused until the third copies were trimmed. That took 50 s and more, since the node's reads were slowed in place of much data.

## Cause

Before a node lends others' room, it adds up what the host stores on all nodes. The sum had the repair's copies as well as the returned ones, so it exceeded the host's reservation.

## Fix

The sum has only the copies that the host has put itself. The store keeps that figure for each owner.

## Test

`LastResort.DoesNotCountTheThirdCopiesThatARepairHasMade` fails without the fix. `LastResort.CountsWhatIsLeftAfterDropsAndARestart` checks the new figure. The tester's run was repeated, and no write was refused.

## Cost

The limit of N702 is looser. A copy that a repair, a drain or rebalancing has made does not count, even once it is one of only two. An honest host still stops at its own reservation.
A thief that drops its copies and lets repair replace them can borrow again each time, and so take any amount, as it could before N702's fix. `LastResort.LetsRepairReplaceTheCopiesThatCount` shows one round, and is expected to fail.

## What failed

Nothing that was built. Leaving out only the third copies would keep the limit, but a node does not know which those are until the trim has asked its peers.

## Attack

Another tester repeated the run on real processes, and no write was refused. The new figure's upkeep was only read, and no thief was played. Nothing was found.
