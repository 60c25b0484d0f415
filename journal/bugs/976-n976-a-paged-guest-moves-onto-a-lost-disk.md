# N976: A paged guest's migration succeeds although the target has lost its pages

Found by reading the code.

## How it showed

The target's host lost its disk during `virsh migrate`, after it had swapped out part of the arriving RAM. The migration succeeded, and libvirt ended the source, which still had every page (P5, P64).

## Cause

As in [N954](954-n954-a-migration-onto-a-lost-disk.md), but for paged RAM: the target noticed a lost page only when it touched one.

## Fix

Paged RAM that arrives gets a guard file too, which a daemon removes before it begins a recovery. The process that checks an arrival also runs for a paged guest, and kills the target if that file is gone. N954 says when it looks.
At first the guard was marked whenever a VM was opened that had ever lost a disk, so a plain restart could fail a migration.

`tierswap run` starts the same check for a QEMU with `-incoming`, and turns the migration's events on. The library in QEMU names the process that is to be stopped and killed, since a wrapper or `-daemonize` may stand in between.
It refuses a QEMU whose `-incoming` the launcher has not seen.

## Test

`libvirt_migration_test.PagedTargetLosesItsDisk`, `migration_test.TargetStartedByHand`, and the first two tests of `libvirt_migration_test.PagedTargetAtTheEnd` fail without the fix. `migration_test.CheckOfATarget` has the refusal.

## Cost

As in N954. The AppArmor profile of a domain whose VM was added by hand must allow the `.qcow2` file, or it cannot migrate in.
A migration's target can no longer be started by a script that hides QEMU's options from `tierswap run`. A target that is waiting when its host loses its disk must be started again, even if nothing had arrived.

## What failed

A monitor that is added with `-mon` makes QEMU leave out its default one, so `tierswap run` passes it through `-readconfig`.
An operator who turns the capability `events` off again keeps only the check as the guest is resumed.

## Attack

Run, under libvirt with a paged guest: `managedsave`, `save` and `restore`, and migrations with `--parallel`, `--compressed` and `--auto-converge`. The guest's memory was right after each. So it was after a restart of the target's daemon in the middle.

The cost for a VM that was added by hand is real. If its host has ever lost a disk, even while that VM had no page, such a restart fails the migration, with the untrue reason that pages were lost. The former build completed it.

That is mended. A second tester moved a guest eight times between targets that were started by hand, five of them with a kill of the target's daemon, and its memory was right each time. With `-daemonize`, a lost disk failed the migration and a restart did not.
Found, none of it in the former build: with `-daemonize` the check keeps the caller's output open, so a caller that reads it to the end waits for the migration that it has yet to start.
`runuser` stops itself when QEMU is stopped, and `tierswap run` then does not return. A target behind a wrapper that closes descriptors is refused, in QEMU's words.
