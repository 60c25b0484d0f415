# N700: A holder destroys a segment that is refilled through it

Found by the outside review, as a part of S2.

## How it showed

It is what remains of [S2](552-s2-one-pool-key-harms-any-host.md). A pool node that is broken into gets a refill with the host's signature of the new generation. It does not relay it, and sends the partner other bytes as a copy of that generation.

## Cause

A copy of a higher generation replaces a lower one. The host signs the generation, but cannot sign its bytes: it knows only those that the refill writes.

## Fix

The bytes that matter are now provable, although the host reads no more than before. Each slot has a digest of its record. The host knows the whole summary after a refill, and signs its digest with the generation.
It signs that of the masked summary too, for a copy that was left in the middle of the refill. A refill makes zeros of the dead slots that it does not reuse, so every slot that is left has its record.

A node takes a refill, or a refilled copy without holes, only if the result has the signed summary and every record that this lists. A copy with holes replaces nothing.
But a forgery can come with a hole that proves to be none. So before an outdated copy is given up, the holders of the later ones make the same check.

The host builds only on a summary that it has signed itself, or on tagged slots if the segment was never refilled ([N701](701-n701-a-forged-summary.md)). So a lie about the base gets no signature for a copy that lacks a live record.

## Test

`RefillThroughAThief.*` has the first case and the two-step one. It replaces `HostileHolder.DestroysNoSegmentThatIsRefilledThroughIt`, whose segment had no summary. Each fails with its check switched off.
`RefillingASlot.*` has the check of a refill itself: one test fails without the comparison of the summary, and one without that of the records.

## Cost

The disk format and the protocol change. A slot has 40 bytes in place of 32, and a refilled segment's signature 64 more. The host hashes each record that it sends to the pool.
Each node hashes the whole segment for a refill or a refilled copy, on its loop. That is about 1.6 ms for 2 MiB, by the figure in [S2](552-s2-one-pool-key-harms-any-host.md). No benchmark was run.

## What failed

Two designs, on paper. Comparing all bytes outside the refill's ranges does not serve a copy that has missed two refills.
Signing a digest of the whole segment makes the host read all of it, which is up to 25 times what the refill writes.

## Attack

Honest nodes were run as real processes, in full pools of two and three, through over 30,000 refills, with kills, bad blocks and lost disks. No read was wrong, and every segment got its second copy back.
Both tests fail without the check of a copy. No test failed without the check of a refill itself, so `RefillingASlot.*` was added.
In the simulator a thief widened a relayed refill, so that its mask would cover a live record. The host's signature of the request stops that. Other lies were only read.

A liar can still change the bytes between the records in a copy that it hands over. Such a copy serves every page, but cannot be mended from another in those blocks.
