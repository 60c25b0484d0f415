# L4: Three seconds on an empty folder cost every local page of the intact disk

## How it showed

A host was started once on an empty data folder, and no guest wrote anything. With its intact disk back, it gave up every local page.

## Cause

The run in between recorded a higher commit counter, and any disk below the highest counter was old.

## Fix

A recovered host's counters say "unchanged since" the counter of the disk that it took for lost, until it changes a page or a VM. A disk is old only if it is behind the last change.
One that is not starts as after a reboot: it takes a new incarnation, fences the pool and publishes its own catalog. [The formats](../docs/formats.md#a-disk-that-comes-back) have the rules that keep this sound.

The proof is the one for a rebooted disk. The first change and the end of "unchanged since" are one commit, and W4 records that commit before it is acknowledged. So a restored etcd hides it no better than any other write.
The run in between drops only segments that the newest catalog does not list, and moves no page without ending the claim. So the listed pool pages are where the returning disk left them.

**Open** are two cases in which no guest has changed anything, and the returning disk still counts as old. Its local pages are then errors, as before.

- The run in between was the first on another machine. The earlier machine's daemon may still acknowledge a write between the new run's asking and its fencing, and the claim would hide that write.
  To try: fence a majority of the pool first, as a rebooted host does, and take the last change from those answers.
- The run in between had to move pool pages, because the pool was all but full or a segment was damaged. To try: let the returning disk keep its local pages, and take its pool pages from the catalog.

A third is only suspected. In one run of the campaign's `disk-returns`, with 25 returns under load, one page read as an error although the disk was taken back. The cause was not found.
The likely one: its overwrite was unanswered, so the catalog had dropped it, and the run in between deleted its segment as empty. To try: keep such segments until the first change.

## Test

`ReturningDisk.*` in the simulator, with and without reboots, and `wrong_disk_test.ReturningDisk`. Those that expect every page back fail without the fix. The others show that a write, a free, a restored etcd or an earlier copy never gives a stale page.
Two tests of `MemoryGuestsDisk` do the same for a memory guest. The seeds have a new fault, `mislay_host_disk`. The review's script passes. `ReturningDiskAfterAMove` is expected to fail.

## Cost

Two more fields in a commit counter: in the journal, the protocol and etcd. A recovered host promotes nothing, and compacts only if under 3% of the pool is free, until a guest writes or frees a page.
A recovery takes up to 5 s longer if no majority of the pool can vouch for the counter. One write ends the claim for all of the host's VMs, also an eviction that a pager makes to keep frames vacant.

## What failed

Recording no counter at all until the first change was considered. Fences, the rollback marker and the refusal of replaced machines all rely on that counter.
A first version let a memory guest that outlived the rollback marker pass on the returning disk, if that had counted more swap-outs than the guest had heard of. Each incarnation now counts in a higher range.

## Attack

Not attacked yet.
