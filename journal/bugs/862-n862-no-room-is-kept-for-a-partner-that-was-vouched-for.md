# N862: No room is kept for a partner that a third node had vouched for

Found by a reviewer who attacked another fix.

## How it showed

An attack on [N760](760-n760-new-data-takes-the-room-of-a-silent-node.md) cut the link between two partners, and then killed one. New data filled the pool within the next 10 s, and 17 of their 24 segments stayed single.

## Cause

No room is kept for a silent partner that a third node reaches. That node's word counted for 10 s, although its next heartbeat no longer named the partner.

## Fix

For the room, the word counts only until that node stops naming the partner, or falls silent itself. The copying still waits for 10 s.

## Test

`RepairingAFullPool.AlsoForAPartnerThatAThirdNodeHadVouchedFor` failed without the fix.

## Cost

That of N760, now also behind a cut link.

## What failed

Nothing.

## Attack

Run, with four seeds each: other moments for the kill, a cut in both directions with a restart of one vouching node, and a cut that had lasted 30 s. No segment stayed single.
