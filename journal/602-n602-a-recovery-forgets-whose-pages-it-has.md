# N602: A recovery forgets which memory guest its pages belong to

Open.

## How it showed

By reading the fix of [N601](601-n601-a-guest-reads-pages-that-are-not-its-own.md). A hypervisor keeps its claim after its guest has ended, and another guest uses the VM.
The host then loses its disk, and the former hypervisor attaches first. It is given its successor's pool pages.

For the same reason, a guest may read older contents if it stays detached while its host first starts unnoticed on an old disk without the rollback marker, and then loses that disk too.

## Cause

The guest's id and its count of swap-outs are only in the host's journal. After a recovery, any claim that the VM has ever signed is taken at its word.

## Fix

None yet, and none was tried, for lack of time. The catalog, or the host's manifest, should carry each VM's guest. That mends the first case. The second also needs the pool to hear when a disk starts a new incarnation with a lower count.

## Test

`FormerGuest.GetsNoPageOfItsSuccessorAfterARecovery` shows the first case, and is expected to fail.

## Attack

Not attacked yet.
