# L15: A replaced machine fences its replacement

Found by the outside review.

## How it showed

A host is moved to another machine. etcd is restored or emptied, and the first machine boots with an empty disk. It took the host over, and the replacement gave up its local pages.

## Cause

Only etcd knew which machines had run the host, and a running host did not write that back. Besides, a host with an empty disk went on as soon as it was connected to the pool, before any node had answered.

## Fix

A host keeps the machines that have run it in its journal, writes them back to etcd, and lists them in [its manifest](512-w12-a-removed-vm-returns.md). A start goes by all three.
It hears all pool nodes but one before it takes an incarnation ([W8](508-w8-a-recovery-from-no-pool.md)).

## Test

`ReplacedMachine.ThePoolKnowsThatAMachineWithAnEmptyDiskHasRunTheHost`, `ItRefusesAnEmptyDiskJustAfterEtcdWasEmptied` and `TheReplacementTellsAnEmptiedEtcdOfTheFormerMachine` failed without the fix.
The review's `replaced_machine_forgotten.py` passes in both modes, and so does `replaced_machine_after_etcd_loss.py`.

## Cost

Eight bytes for each machine, in the journal and in the manifest.

## What failed

Nothing.

## Attack

Only read, and the tests were rerun: a replacement that has not published a manifest yet, and a move back with `--take-over`. Neither breaks it.
The list of machines is in the manifest, so it shared [N622](622-n622-a-repair-leaves-the-manifest-behind.md), and a start that took a part of the pool for all of it ([N620](620-n620-a-drained-node-passes-for-a-member.md), [N621](621-n621-new-nodes-pass-for-the-pool.md)) missed it too.
