# N843: A lie makes a node deaf to honest refusals

Found by a reviewer who attacked another fix.

## How it showed

By reading, while attacking [W7](507-w7-a-replaced-pool-daemon-still-takes-catalogs.md), and then in a script. A peer refuses a rebooted node, and names incarnation 2^30. The node takes the next.
Later it loses its disk, and etcd is restored. All its peers refuse it, and it never rejoins. No page was lost or stale.

## Cause

A node believed no refusal that named more than 2^30.

## Fix

It believes such a number if two peers name one, and takes the lower. So one liar still cannot use the numbers up.

## Test

`LyingWitness.DoesNotLeaveANodeDeafToHonestRefusals` fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Run: where only one peer has the high number, the node still ignores it ([N892](892-n892-deaf-to-one-honest-refusal.md)). By reading, they pair again once that peer has an empty disk.
Read: beside one honest peer, a liar cannot raise the number that is taken.
