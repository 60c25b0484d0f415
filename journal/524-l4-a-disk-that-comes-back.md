# L4: Three seconds on an empty folder cost every local page of the intact disk

## How it showed

A host was started once on an empty data folder, and no guest wrote anything. With its intact disk back, it gave up every local page.

## Cause

The run in between recorded a higher commit counter, and any disk below the highest counter was old.

## Fix

A recovered host's counters say "unchanged since" the counter of the disk that it took for lost, until it changes a page or a VM. A disk is old only if it is behind the last change.
One that is not starts as after a reboot: it takes a new incarnation, fences the pool and publishes its own catalog. [The formats](../docs/formats.md#a-disk-that-comes-back) have the rules that keep this sound.

The proof is the one for a rebooted disk. The first change and the end of "unchanged since" are one commit, and W4 records that commit before it is acknowledged. So a restored etcd hides it no better than any other write.
The run in between declares no segment dead ([N632](632-n632-a-recovery-deletes-a-returning-disks-pages.md)), and moves no page, without ending the claim. So the pool pages are where the returning disk left them.

**Open** are three cases in which no guest has changed anything, and the returning disk still counts as old. Its local pages are then errors, as before.

- The run in between was the first on another machine. The earlier machine's daemon may still acknowledge a write between the new run's asking and its fencing, and the claim would hide that write.
  To try: fence a majority of the pool first, as a rebooted host does, and take the last change from those answers.
- The run in between had to move pool pages, because the pool was all but full or a segment was damaged. To try: let the returning disk keep its local pages, and take its pool pages from the catalog.
- The disk was taken out in the middle of a reboot, before it had fenced the pool. It then judges the pool by the counter that it had before that reboot, and the run in between names a later one. The daemon stops once, and recovers.
  To try: have a new incarnation's commits say "unchanged since" the earlier counter until the pool is fenced.

## Test

`ReturningDisk.*` in the simulator, with and without reboots, and `wrong_disk_test.ReturningDisk`. Those that expect every page back fail without the fix. The others show that a write, a free, a restored etcd or an earlier copy never gives a stale page.
Two tests of `MemoryGuestsDisk` do the same for a memory guest. The seeds have a new fault, `mislay_host_disk`. The review's script passes.
The open cases are expected to fail: `ReturningDiskAfterAMove`, `DamagedCopies.MendingThemOnAnEmptyDiskCostsNoPageOfTheDiskThatComesBack` and `ReturningDiskAfterAnInterruptedReboot`.

## Cost

Two more fields in a commit counter: in the journal, the protocol and etcd. A recovered host promotes nothing, and compacts only if under 3% of the pool is free, until a guest writes or frees a page.
A recovery takes up to 5 s longer if no majority of the pool can vouch for the counter. One write ends the claim for all of the host's VMs, also an eviction that a pager makes to keep frames vacant.

## What failed

Recording no counter at all until the first change was considered. Fences, the rollback marker and the refusal of replaced machines all rely on that counter.
A first version let a memory guest that outlived the rollback marker pass on the returning disk, if that had counted more swap-outs than the guest had heard of. Each incarnation now counts in a higher range.

## Attack

Run in the simulator:

- A run on the empty disk that nobody heard of hid a later write, and an earlier copy of the real disk served a **stale** page. Mended: [N631](631-n631-an-unheard-run-hides-a-write.md).
- The run in between deleted pool pages that the returning disk needed. That was also the campaign's one error. Mended: [N632](632-n632-a-recovery-deletes-a-returning-disks-pages.md).
- A reboot that is interrupted before the mistake costs the local pages. That is the third open case.
- After a write on the other disk, etcd was restored, one of the two pool nodes that knew lost its disk, and the other was down. The host waited, and then found its disk old (`IsOldAfterAWriteThoughEtcdIsRestoredAndAPoolDiskIsLost`).

Only read: the pool's copy of etcd's record carries "unchanged since", and leaves it out when in doubt, which can only make a disk count as old.
The seeds' `mislay_host_disk` tells the model that the disk was lost, so they look for stale pages, but not for lost local ones.
