# N1551: A start does not wait for the one node that has seen a lost root

Found by reading, in an attempt at K2, and repeated in the simulator.

## How it showed

Only an external etcd recorded a write, while the host's four witnesses were down. A fifth pool node saw that root. etcd and the host's disk then went back, unannounced. The fifth node answered 30 ms more slowly than the witnesses, and the host served a stale page.

## Cause

A start went on as soon as its witnesses had answered. But what only etcd has recorded is most likely to have been seen by the other nodes.

## Fix

With an external etcd, a start gives every node the 300 ms that a restart allows for objections.

## Test

`RootThatOneNodeSaw.ExposesTheDiskThoughThatNodeAnswersLast` fails without the fix.

## Cost

With an external etcd, a reboot takes up to 300 ms longer while a pool node is down.

## What is left

That is K2. A node that is slower still, or down, is not heard: waiting for it would let any dead pool node stop every reboot. A node also forgot these heads when it restarted, [until it saved them](1302-k2-a-restarted-node-forgets-the-roots.md).

Storing such a head as the witness's own would need no new format, and was rejected on paper. A node cannot check it, so one damaged record in etcd would replace the good head on every witness.
