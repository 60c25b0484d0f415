# K10: A migration succeeds although its target has lost pages

Found by an independent tester (a model), as part of [N719](719-n719-a-live-daemon-vouches-for-a-lost-disk.md).

## How it showed

A third of the way through a migration between two QEMUs, the target's NVM file was overwritten with a copy from the same run of its daemon. The migration succeeded. The target then waited for a page, and `status` showed PAGE_UNREADABLE.

## Cause

The target's last check reads only superblocks and start marks, and each later commit writes the superblocks again. A drive that is lost in the 50 ms after that check is missed too; no test shows that half.

[An earlier decision](../420-what-is-left-beside-the-lease.md) took both for the fault model's first exception. But the source still holds the pages, and no exception applies while a surviving machine has a copy.

## Fix

While a guest arrives, each write to the disk also puts a number into one of two start marks, in turn, and then reads the other back (`journal/running_marks.h`). Whatever undoes a write undoes a number, and that is read before it is written again. So a copy is found out whenever it was taken and put back, and no page need be read.

Each check of the disk keeps this going for 30 s. A migration's target checks once a second, from its start.

## What no check can see

- **A loss after the last check,** which under libvirt may be 50 ms before the source ends. A later check would move that instant, and not remove it. The guest is then as after any lost drive.
- A copy that is both taken and put back between a restart of the daemon and the next check, a second later.
- Damage to single blocks, which spares the marks.

## Test

`OverwrittenTarget.test_a_copy_from_the_same_run_fails_the_migration` fails without the fix. `RunningMarks` puts a copy back before up to 300 further commits, and checks at each moment of the next one.

## Cost

One more block and one read for each sync of the host, from the start of a migration's target until 30 s after its end. That was not measured. A host that has found a loss takes no migration until its daemon restarts.

## What failed

On paper: reading each stored page back during the migration. That would miss a loss after a page was read.
