# N741: A host that has just moved is taken for the machine that it replaced

Found by the simulator's random seeds.

## How it showed

In about one of 400 seeds, once the simulator restored etcd beside lost disks. A host was moved to another machine, served for a moment, and lost its disk there. It then refused to start, with "this machine was replaced".

## Cause

Until it has fenced the pool, a start reports the counter that its disk had before. It recorded one of its own incarnation only with its first write, or within a second. Meanwhile only etcd knew that the new machine had got further than the old one.

## Fix

After a reboot or a recovery, a host records its counter before it serves.

## Test

`ForgetfulRegistry.AHostThatHasJustMovedIsNotTakenForTheMachineThatItReplaced` fails without the fix. One of 10,000 seeds with such restores has stopped that way since.
There a recovery's counter, which names no machine, had been written into a restored record that named the former one. A script for that passes since hosts sign their counters, so it may or may not be gone.

## Cost

One more round trip to the pool in such a start, or up to 5 s if the pool and etcd both fail just then. The host then serves all the same.

## What failed

Nothing.

## Attack

Read: the wait for the counter is bounded, and comes after the fences, so it adds no hang and vouches for no disk. Run: 400 seeds with `--mixed`, of which none stopped that way.
