# N1881: Passing damage to three record logs makes a host wait for an order

Found by the audit's `recovery_through_damage`.

## How it showed

A host lost its disk, and the busy pool was killed and started again while half of its blocks read wrong. The damage passed after 25 s, but the host went on asking for `trust-catalog` or `discard-pages`.

## Cause

The record log has one copy. A node that cannot read a batch which it has not yet moved to its journal draws a new disk id, and begins the ring anew. So it stays a lost witness after the batch reads right again, and three of those need an order by rule 8 of the ledger.

The scenario chose blocks that do not end in zeros. The ring's did, until disk format 8 gave each sector a checksum.

## Fix

A batch follows the one before it, or begins at the ring's start. So a start works out where a batch after the last that it found could have begun, and passes over damage anywhere else. In a ring of 32 MiB that was folded before the reboot, three blocks of 8,192 still matter: the first, the last batch's, and the next.

This is a fix in part. Damage there, or in a batch that was not folded, still makes a lost witness, also after it has passed. Left to try: keep such a ring, and take the former disk id back once it reads right.

## Cost

None.

## What failed

A second copy of each batch was built, and made any one bad block harmless. But it doubles the log's writes, and a pool whose disks are overloaded then did 88.9% of its best, where nine tenths are promised.

## Test

The audit's `recovery_through_damaged_record_logs` damages only the rings, and is expected to fail. It then gives `trust-catalog`, which must bring back every pool page. `recovery_through_damage` leaves the rings alone again.

`UnusedBlockOfARecordLog.CostsNoOrderBesideOneLostWitness` fails without the fix, as does `LoggedRecord.IsNotSuspectedInABadBlockWhereNoNextBatchCouldBegin`. `IsFoundOrMissedWhicheverBlocksGoBad` guards the other side.

The rings of random seeds have only a few blocks, so damage can still hit those that matter. Their operator logs "bug N1881" and gives the order (`lab/sim/run/restore_orders.cc`). That code goes with the rest of the fix.
