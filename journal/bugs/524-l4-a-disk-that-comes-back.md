# L4: Three seconds on an empty folder cost every local page of the intact disk

Found by the outside review.

## How it showed

A host was started once on an empty data folder, and no guest wrote anything. With its intact disk back, it gave up every local page.

## Cause

The run in between recorded a higher commit counter, and any disk below the highest counter was old.

## Fix

A recovered host's counters say "unchanged since" the counter of the disk that it took for lost, until it changes a page or a VM. A disk is old only if it is behind the last change.
One that is not starts as after a reboot: it takes a new incarnation, fences the pool and publishes its own catalog. [The formats](../688-recovery-in-release-0-1-0.md#a-disk-that-comes-back) have the rules that keep this sound.

The proof is the one for a rebooted disk. The first change and the end of "unchanged since" are one commit, and W4 records that commit before it is acknowledged. So a restored etcd hides it no better than any other write.
The run in between spares the segments that no catalog lists ([N632](632-n632-a-recovery-deletes-a-returning-disks-pages.md)), and takes no page out of the pool ([N682](682-n682-a-stand-in-disk-takes-pages-from-the-pool.md)).

The first fix left three cases in which the returning disk counted as old, although no guest had changed anything. A second one mends them:

- The run in between was the first on another machine, whose predecessor may acknowledge a write until it is fenced. A recovery now asks a majority of the pool again after the fencing, and takes the last change from those answers.
  Until then it tells the pool only the counter that it has heard of, and a node that has lost its counters does not take that for the host's own word.
- The run in between had to move pool pages, because a segment was damaged. A move within the pool is no longer a change. The returning disk reads the newest catalog, and gives each page the place at which that lists the same version (`Recovery::find_moved_pages`).
  The disk alone says which versions are current, so this cannot bring back a stale one.
- The disk was taken out in the middle of a reboot. Every start now says "unchanged since", which also mends the rest of [L1](521-l1-a-short-file-is-padded-and-used.md).

The run in between used to give up its garbage if under 3% of the pool was free. That cost the pages whose overwrite was unanswered when the disk was taken out, since no catalog lists them: 119 in one run of the campaign.
It now keeps its garbage until its first change, however full the pool is.

A third fix mends the recovery for which no majority of the pool could vouch within 5 s, for example with one node of three down and another rebooted. It named no last change, so the real disk counted as old.
It now names the last one that it has heard of. That may be too early, but it hides nothing: a node keeps the latest change that it knows of beside any higher counter, so a majority still has the true one.
Two shortcuts took the recovery's word instead of such a majority, and no longer apply to a disk that comes back: the rollback marker, and a node that had lost counters but had heard the host since.

## Test

`ReturningDisk.*` in the simulator, with and without reboots, and `wrong_disk_test.ReturningDisk`. Those that expect every page back fail without the fix. The others show that a write, a free, a restored etcd or an earlier copy never gives a stale page.
Two tests of `MemoryGuestsDisk` do the same for a memory guest. The seeds have a new fault, `mislay_host_disk`. The review's script passes.
These fail without the second fix: `ReturningDiskAfterAMove.*`, `ReturningDiskAfterAnInterruptedReboot`, `DamagedCopies.MendingThemOnAnEmptyDiskCostsNoPageOfTheDiskThatComesBack`,
`UnevenHosts.AFullPoolCostsNoPageOfTheDiskThatComesBack` and `ReturningDisk.Finds*`.
`ReturningDisk.HasEveryPageThoughNoMajorityVouchedForTheRecovery` fails without the third fix. `AnEarlierCopyOfItWaitsForTheNodeThatTheRecoveryDidNotHear` fails if the two shortcuts stay.
`HasEveryPageThoughThePoolHeardOfTheOtherRunOnlyFromEtcd` covers the pool's copy of etcd's record.

## Cost

Two more fields in a commit counter: in the journal, the protocol and etcd. After any start a host promotes nothing until a guest writes or frees a page, and a recovered one neither compacts nor deletes. In an overbooked pool, its neighbours may be refused for want of that room.
A catalog that marked the slots of waiting overwrites would let it give up the rest.
A disk that comes back needs all pool nodes but one to start, and a majority that can vouch for its counters, even without a reboot. The journal has two more flags.
A recovery takes up to 5 s longer if no majority of the pool can vouch for the counter. One write ends the claim for all of the host's VMs, also an eviction that a pager makes to keep frames vacant.

## What failed

Recording no counter at all until the first change was considered. Fences, the rollback marker and the refusal of replaced machines all rely on that counter.
A first version let a memory guest that outlived the rollback marker pass on the returning disk, if that had counted more swap-outs than the guest had heard of. Each incarnation now counts in a higher range.
With the second fix, a pool node's copy of etcd's record left out "unchanged since" once the host had begun another incarnation, and a current disk counted as old. One of 700 seeds showed that.

## Attack

The later fixes were attacked with a throwaway script that swaps 14 times among copies of a host's disk and empty ones, with and without reboots, and often in the middle of a start.
In between it reads every page, and draws writes and frees with and without an answer, changes of VMs, a memory guest's work, lost rollback markers, restores of etcd, and pool nodes that stop, reboot or lose one disk.
In a second mode nothing is changed, and the disk that comes back must have every page. Some 4,000 runs found two wrong answers, both mended:

- Two copies that differ in an unanswered write both counted as current: [N810](810-n810-two-copies-differ-in-an-unanswered-write.md).
- A run on an empty disk made a memory guest forget its swap-outs, and an old copy then accepted it: [N811](811-n811-a-recovery-resets-a-guests-count.md).

They also met the stop that [N740](740-n740-a-forgotten-start-fences-the-next.md) mends. Another script started the host on a second machine, on a copy or an empty disk, while the first one's idle daemon ran, was paused, or lacked etcd. The first disk kept every page.
Only read: versions count on from a random point of about 62 bits in each run, so two disks do not give one version to two contents; a catalog that cannot be proved; `trust-disk` and `discard-pages`.

The first fix was attacked in the simulator:

- A run on the empty disk that nobody heard of hid a later write, and an earlier copy of the real disk served a **stale** page. Mended: [N631](631-n631-an-unheard-run-hides-a-write.md).
- The run in between deleted pool pages that the returning disk needed. That was also the campaign's one error. Mended: [N632](632-n632-a-recovery-deletes-a-returning-disks-pages.md).
- A reboot that is interrupted before the mistake costs the local pages. The second fix mends that.
- After a write on the other disk, etcd was restored, one of the two pool nodes that knew lost its disk, and the other was down. The host waited, and then found its disk old (`IsOldAfterAWriteThoughEtcdIsRestoredAndAPoolDiskIsLost`).

The seeds' `mislay_host_disk` tells the model that the disk was lost, so they look for stale pages, but not for lost local ones.
