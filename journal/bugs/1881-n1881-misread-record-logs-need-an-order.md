# N1881: Passing damage to three record logs makes a host wait for an order

Found by the audit's `recovery_through_damage`.

## How it showed

A host lost its disk, and the busy pool was killed and started again while half of its blocks read wrong. The damage passed after 25 s, but the host went on asking for `trust-catalog` or `discard-pages`.

## Cause

The record log has one copy. A node that cannot read a batch which it has not yet moved to its journal draws a new disk id, and begins the ring anew. So it stays a lost witness after the batch reads right again, and three of those need an order by rule 8 of the ledger.

The scenario chose blocks that do not end in zeros. The ring's did, until disk format 8 gave each sector a checksum.

## Fix

Open. None was tried. A node could keep a ring that it cannot read, and take its former disk id back once every batch has read right.

## Test

The audit's `recovery_through_damaged_record_logs` damages only the rings, and is expected to fail. It then gives `trust-catalog`, which must bring back every pool page. `recovery_through_damage` leaves the rings alone again.

`UnusedBlockOfARecordLog.CostsNoOrderBesideOneLostWitness` is expected to fail too: one bad block that held no batch, beside one lost witness, makes a rebooted host wait for `trust-disk`. Random seeds meet that wait now and then. Their operator logs "bug N1881" and gives the order (`lab/sim/run/restore_orders.cc`). That code goes with the fix.
