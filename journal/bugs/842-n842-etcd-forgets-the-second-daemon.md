# N842: etcd forgets the second daemon

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [N722](722-n722-a-returning-peer-pairs-with-a-replaced-daemon.md). The story is the same, but etcd is restored from before the second daemon's start, and that daemon cannot reach it.
The returning peer and the first daemon acknowledge a catalog that the second daemon lacks.

## Cause

The returning peer learnt of the second daemon only from etcd.

## Fix

The witnesses of a new term also send their reports. Before the node uses that term, it bars each peer of which one has heard a later incarnation than it has itself.
The first daemon cannot get past the bar, since its next term needs two witnesses, and every node but the absent one refuses it.

A witness may lie, so each incarnation of a peer is barred in this way only once while the node runs. A rightful daemon then takes one more term.

## Test

`ReplacedPoolNodeAndAnAbsentPeer.NorIfEtcdHasForgottenTheSecondDaemon` fails without the fix, with a peer that was down and with one that was cut off. `LyingWitness.DoesNotKeepTheOthersBarringEachOther` guards the limit.

## Cost

One report from each peer for each new term.

## What failed

On paper: barring at each report. One liar would keep two nodes taking terms for ever.

## Attack

Read only. The report is taken in before the term counts as recorded, and the bar comes before the term is used. Two holes were read, and not shown.
The bar is lost if the returning peer loses its disk too while the first daemon still runs. And a witness that lies can use up the one bar of an incarnation before a second daemon starts.
