# N980: A copy whose disk dropped a refill is never mended

Found by an independent tester who attacked the fix of [N861](861-n861-a-forged-block-replaces-a-damaged-one.md), which caused it.

## How it showed

On real processes, in a pool of two whose host was down. About 3,000 blocks that refills had changed on one disk were given their former bytes. The other copy was whole, but over 20 MiB stayed single, and the loss of the other disk then cost pages.

## Cause

A node replaces an intact slot only if that makes the summary the one that the host has signed, and it judged one block at a time. If the summary has outdated slots in two blocks, neither of the right blocks does that alone.
The blocks of records were then refused too, since they took the outdated slots' records. A summary spans two blocks of 16 KiB from 410 slots on.

## Fix

If several of a summary's blocks are bad, the node first asks its peers for all of them. If together they give the signed summary, each block is judged against that, and not against the slots on the disk.
Only the summary is taken on this proof. Records are checked against it as before, and no block may change it.

## Test

`ScrubbingAPoolOfTwo.ACopyWhoseDiskDroppedARefillsWritesIsMended` fails without the fix. The tester's run was repeated with 3,124 outdated blocks: nothing stayed single, and no read failed after the loss of the other disk.

The same tester saw the planted bug `outdated-drop-takes-every-copy` go uncaught at one commit. Its script missed it with one seed of 16, so it now plays five.

## Cost

In such a segment the summary's bad blocks are read from a peer twice. Each check of a damaged segment makes one more copy of it in memory.

## What failed

Nothing.

## Attack

An independent tester repeated the first case on real processes, with 3,007 outdated blocks, and killed each pool node once at about the time that its scrub began. Nothing stayed single, and no read failed after the loss of the other disk.
The test fails with the new step switched off, and the planted bug is caught. Forged blocks and copies that are both outdated were only read through. Nothing was found.
If no peer has one of those blocks right, the signed summary is not found, and the peers' blocks are only kept as variants, as for any damage to both copies.
