# N873: Signatures of refills use up a full node's reserve

Found by a reviewer who attacked another fix.

## How it showed

The simulator's signatures have 8 bytes. With them padded to the real size, three of 600 seeds ended with single copies, after refills were refused. In the first, the pool nodes had 1.7 MiB each and were overbooked, and one had lost its disk. A node's journal then had no room for refills. Those that reached only the partner left copies of two generations, which both nodes count as single. No page is lost, since both copies have every live record.

## Cause

A node keeps a signature of about 500 bytes with each refilled segment. No grant counts it, so it comes out of the reserve, several times over since the journal keeps room for its checkpoints. That matters only for segments of some tens of KiB.

## Fix

Open in part. Most of a signature is the certificate. A node now journals one whole signature for each of a host's certificates, as a *sample*. With a segment it keeps only the bytes that differ from that sample, and it puts the two together when it sends a copy (`src/pool/store/signature_samples.h`).

A host has 16 samples. One that no segment needs is replaced after the node's next start. If all are in use, a further certificate's signatures are kept whole, as before.

**What is left:** about 160 bytes stay with each refilled segment, and the journal keeps seven times that. On paper, the reserve still runs out if a full node's segments average under 20 KiB, and are all refilled.
To try: a host compacts segments that small, and does not refill them.

## Test

`SignaturesInAFullPool.SoDoThoseOfTheRealSize` failed without the fix. `SignatureSampling.*` has renewals and restarts. `SignaturesInAFullPool.AlsoWithTinySegments`, with 8 KiB, is expected to fail.

## Cost

The journal has a new kind of change, and `generation_signature` is stored in a new form.

## What failed

Setting the room aside in each grant was rejected on paper: it would take about 4 KiB for every segment, refilled or not.

With the samples that is about 1 KiB, so a smaller form was built: a node counted 160 bytes of its checkpoint for each segment under 32 KiB, from the moment that it stored it.
`SignaturesInAFullPool.AlsoWithTinySegments` then passed, and so did 200 seeds. But it was undone, since it refused writes in more usual cases than the bug does:

- `GrantingDuringADrain.RoomIsKeptOnlyForWhatHasYetToBeCopied` failed. A pool with segments of 16 KiB refused new data during a drain that leaves it 80% full.
- `Granting.TheIndexOfTinySegmentsNeverGrowsIntoAnothersReservation` failed. One host's tiny segments left another 576 KiB of the 3 MiB that it had reserved. `Grants::excess_index` would have to count those bytes too.

## Attack

Run, on real processes: a host's certificate was renewed 19 times, with 1,200 overwrites in a pool that was three quarters full after each, and two nodes restarted near the end. Then the host and each pool node in turn lost their disks. Every repair ended, and all 6,794 pool pages came back right.
The refills and the stored sizes were not counted. Only read: every use of a stored signature restores it first, and a real one has its certificate at a fixed offset. Nothing was found.
