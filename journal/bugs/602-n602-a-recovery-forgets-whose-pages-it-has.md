# N602: A recovery forgets which memory guest its pages belong to

Found by a reviewer who attacked another fix.

## How it showed

By reading the fix of [N601](601-n601-a-guest-reads-pages-that-are-not-its-own.md). A hypervisor keeps its claim after its guest has ended, and another guest uses the VM.
The host then loses its disk, and the former hypervisor attaches first. It is given its successor's pool pages.

For the same reason, a guest may read older contents if it stays detached while its host first starts unnoticed on an old disk without the rollback marker, and then loses that disk too.

## Cause

The guest's id and its count of swap-outs are only in the host's journal. After a recovery, any claim that the VM has ever signed is taken at its word.

## Fix

Each record of a memory guest carries the guest's *mark*, the low half of its id, under the record's tag. A recovery reads one record of each such VM, and only a signed claim with that mark is taken at its word.
The mark travels with the page, so it cannot lag behind as a manifest could. A VM's marks count up, so a hypervisor cannot collect claims until one matches.
If the recovery can read none of four records, any signed claim still passes. But every swap-in checks the mark too, so the wrong guest then gets errors.

For the second case, a rebooted host puts a range into its manifest for each memory guest: from the disk's count of swap-outs to the start of the new incarnation's counts.
A guest with a count in that range has swapped out something that the disk lacks. The manifest is on a majority of the pool before the first catalog. A recovery refuses such a guest, and passes the range on until a guest has attached.

## Test

`FormerGuest.*` and `AbsentGuest.GetsNoPageOfAnOldDiskThroughRecoveries` fail without the fix.

## Cost

Four bytes of a record's header that were zero. A recovery reads one record for each memory guest, and a reboot with such pages waits for one more commit in the pool.
Two ranges are merged into one. So a guest that stays away through a reboot, a recovery, another reboot and another recovery may be refused without cause.

## What failed

Nothing was built and given up. An id in the manifest would not do, since a catalog can list the next guest's pages before the manifest names it.

## Attack

Run: [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack), with a memory guest that outlives the rollback marker and is replaced when it meets a lost page. They found [N811](811-n811-a-recovery-resets-a-guests-count.md), and no guest got another's page. No guest stayed away or lied in them.
Read, and not shown: two copies of a disk give their next guests the same mark. If one of those guests swaps out and the host then recovers, the other's claim passes. Both are guests of the same VM.
