# N880: An old disk that comes with its rollback marker can pass for current

Found by a reviewer who attacked another fix.

## How it showed

In a script that attacked [N740](740-n740-a-forgotten-start-fences-the-next.md). A host's disk and its rollback marker went back together by one write, as when a host that is itself a VM is put back with its memory.
The daemon restarted a few times while it reached neither etcd nor the pool. When both were back, it went on serving the page's older contents.

## Cause

After a restart the marker is enough, so the old disk serves. Its own commits then pass the counter that etcd and the pool hold, in the same incarnation, and a counter does not say which history it belongs to.

If the host had rebooted in between, it met the fence of a later incarnation. Since N740 that no longer costs the disk, and the next start compared counters again.
Only the check of N810 then stopped it, and named `trust-disk`, which would have served the stale page.

## Fix

Fixed in part. [No fix can cover](#what-no-fix-can-cover) the time in which the host reaches nobody who knows of the lost writes. Some cases after that time are [still open](#what-is-still-open).

A restart that does not reach both etcd and a majority of the pool begins a *branch* (`host/recovery/branch.h`), which lasts until both have answered.

- Each run of a branch has a random id, and a counter names the run that made its last change. The disk keeps the counter at which the branch began, and the last change of each of its runs.
  A later change that is none of those was made on another copy, whatever its number. The daemon then stops, and its next start recovers. A restart or a reboot that comes first makes the same comparison, before the check of N810.
- While the latest change is a branch's, etcd and each pool node also keep the latest change of any other. So the old disk's higher counters do not hide that one, even if the pool copies them from etcd, or a run on an empty disk repeats them.
- A disk that is copied on a branch shares the branch's id with the lost history. So a run sets one bit of that id once a majority of the pool has checked it, and makes a commit. The old disk cannot set the bit without being found out, and the pool keeps the two apart.
- Writes must go on with either source. So the host records its counter 300 ms after the first has answered, but in etcd only once it has read what etcd had.
- It sends the pool no catalog and no manifest until a majority has answered, or two nodes have been in reach for 3 s. The old disk's catalog would replace the newer one.
- If both histories have acknowledged writes, or the old disk has published a catalog, no catalog is known to be current. The recovery then deletes nothing, and waits for `discard-pages`.

A daemon that was running begins no branch. It remembers the highest counter that it has sent to etcd, and reads the record before each write. A change of its incarnation above that counter is another history's, even if its own commits have passed it.
The daemon then stops. It may have published catalogs meanwhile, so its recovery waits for `discard-pages` if the pool has any of its pages.

The pool cannot be checked like that, since its nodes copy the host's counters from each other and from etcd. So each counter for the pool gets a *label* as it leaves (`host/pool_client/counter_labels.h`).

- A label is made of the clock's readings in nanoseconds. Random numbers would come again in the second history, but that timing does not. A counter gets a new one while a majority of the pool answers. Through etcd it gets a new one after etcd has failed to answer or has gone back, and after a restart.
- A pool node keeps the highest counter of each label, however it has heard of it, and shows them in each answer. It drops one only once a later counter says that the host has checked that far with a majority (`format/unchecked_counters.h`).
- The rollback marker keeps the labels that were sent, and the highest counter sent to etcd. A change that it does not explain is another history's, also after a restart, and the daemon stops as above.
- A disk on a branch compares all of those counters with its runs. So the pool exposes a lost write of the same branch too.

A reboot takes the marker. So the seal of each commit writes a note of what was sent into the superblock (`journal/sent_note.h`), which adds no commit and no write.

- The note lists each unchecked label with the highest counter that has left under it. If they do not all fit the sector, the oldest go, and the note says nothing of the pool's counters up to theirs. A cluster's name is limited to 200 bytes, so that there is room.
- A counter leaves only after its seal, so the note cannot list it. Instead each commit has a *stamp* from the clock, and a counter leaves with the latest. The note also explains every counter with one of the last two stamps.
- The stamp is in the commit too. A replay that keeps a commit without its seal adds that commit and its stamp to the note.
- etcd's record has the stamp too. The note explains a record that is no higher than the last one sent, or that has one of those two stamps.
- A start after a reboot waits for etcd and a majority of the pool, as before. If either has a change that the note rules out, the disk is old. The recovery then waits for `discard-pages` if the pool has any of its pages.

The first fix kept only the counter, and dropped it after the first answer. If that source had missed the lost writes, the host's own commits could still pass the counter that the other had.

## What no fix can cover

Until a source that knows of the lost writes answers, the old disk serves stale pages.

1. The marker lies in shared memory, so it goes back only with the machine's memory, as when a VM is put back to a snapshot. If the daemon was running at the snapshot, it is running afterwards, and does not start.
2. Take two runs. In one, the machine stands still at the snapshot, and is then cut off. In the other, it goes on, acknowledges a write, is put back, and is then cut off. From then on its memory, its disk and all that it receives are the same in both.
   A clock outside the machine shows the same pause in both.
3. In the first run its pages are current, and promise 3 and P33 require it to serve the local ones. So it serves them in the second too.

Only asking another node would tell the runs apart, and since the snapshot may be from any moment, that means for every read. A lease would not do: only a clock could end it, and the machine's own goes back with it. A host could then serve nothing while it is cut off.
A hypervisor could tell its VM that it has been put back, but a host cannot rely on running under one that does.

What limits the harm: pages leave a host only through Unix sockets and shared memory. So every client went back with the machine, and finds what it had last written at the snapshot. Only somebody who has watched from outside can call that stale.

## What is still open

In each case the old disk's own commits have passed the lost ones, and it goes on serving stale pages with everybody in reach. The proof above covers none of them.
Each needs a snapshot from a time without a majority of the pool, and a restore of etcd that takes the lost change from there. Scripts show all three.

- **A label that both histories go on using.** etcd is restored to the very counter that it had at the snapshot, without the daemon seeing it fail. The daemon's next counter through etcd then replaces the lost one in the pool.
- **Too many labels for the pool.** A node keeps the oldest and the newest eight of a host. The lost change is dropped if eight unchecked labels came before it and eight after it. That takes as many outages of etcd or restarts, with a write after each, while the pool stays out of reach.
- **Too many labels for the host.** The marker keeps the newest 64, and the note about 30, or about 10 beside the longest name. A lost change from before those is not checked.

A start under `trust-disk` does not wait for the note's check. That is the operator's order, whose stated cost is stale pages.

## Test

`OldDiskWithItsMarker.IsFoundOutOnceThePoolAnswers` and `IsGivenUpForTheFenceOfALaterIncarnation` first showed the bug, and now pass with the same script. `IsFoundOutByTheNextRestart`, `IsFoundOutByTheNextReboot` and
`IsFoundOutIfEtcdAndThePoolReturnTogether` cover the other orders. All five fail without the first fix. `CurrentDiskAlone` checks that a current disk takes writes again with either source, and loses nothing.

`IsFoundOutIfEtcdMissedTheWriteAndReturnsFirst` and the suite `OldDiskOnABranch` fail with only the first fix, except `AMereCopyOfItCostsNoPoolPage`. That one and `CurrentDiskOnABranch` check that the fix costs no page.
`InterruptedBranch` ends a restart or a reboot after each of its commits and writes to etcd, by a kill or a loss of power, on a current disk and on an old one.

`OldDiskOnABranch.IsFoundOutIfOnlyThePoolKnowsOfAWriteWithinItsBranch` fails without the pool's bit, and `DaemonThatIsPutBack.IsFoundOutByEtcdThoughItHasPassedTheLostWrite` without the check of etcd's record. The attacker's scenes with real processes pass with them.
`OldDiskOnABranch.IsFoundOutIfEtcdForgetsAWriteWithinItsBranch` and `DaemonThatIsPutBack.IsFoundOutByThePoolThoughItHasPassedTheLostWrite` fail without the labels. So do `IsFoundOutThoughThePoolHasCopiedItsOwnChangesFromEtcd` and `IsFoundOutThoughItRestartsFirst` of that suite.
`DaemonThatIsPutBack.IsFoundOutThoughItRebootsFirst` fails without the note in the superblock. `CurrentDiskThatReboots` checks that the note costs a current disk no page.

`PutBackWithoutThePool.IsFoundOutByARebootThoughTheLostChangeHasItsLabel` fails if the note lists labels without their counters, or gives up at 16, and `IsFoundOutThoughItsCommitOfThatNumberHasNoSeal` if a replay does not add to it.
`RunningJournal.TheLongestNameLeavesRoomForTheNewestLabelsOfItsNote` fails if a note that is too long is dropped whole.
`IsFoundOutThoughItGoesOnUnderTheLostChangesLabel`, `IsFoundOutAmidManyOutagesOfEtcd` and `IsFoundOutByARebootAfterVeryManyOutagesOfEtcd` show the three open cases, and are expected to fail. In these scripts the undone future is only its signed record in etcd.

`OldDiskWithItsMarker.ServesNoStalePageWhileItIsAlone` and `DaemonThatIsPutBack.ServesNoStalePageWhileItIsAlone` show the case that no fix can cover, with and without a restart, and are expected to fail. `daemon_process_test.Ports` checks that a host listens on no port for pages.

## Cost

- One field in a commit counter, four in a host's journal, and one more counter in etcd and on each pool node while a host's latest change is a branch's. Up to four more commits after such a restart.
- The rollback marker holds a counter, so it has grown too. The first start after an upgrade to this fix counts as a reboot, and needs etcd and a majority of the pool.
- Until both sources have answered, the host asks both five times a second.
- After a restart that reached neither, writes to swap disks resume up to about half a second later if only one comes back. While etcd stays away, they also need a majority of pool nodes that cannot have lost counters, as the check at a start does.
- After a restart without a majority of the pool, the first overwrite of a pool page waits for one to answer, or for 3 s.
- An old disk that has served with one source before the other exposes it can cost the pool pages too, on an operator's order. A running daemon that etcd exposes after it has passed the lost change always does.
  So can either of two daemons that run at once on copies of one disk and its marker, once the other has recorded a change.
- The labels add two fields to a counter, and 1 KiB to the marker. A pool node keeps one or two more counters of each host, and at most 16, and sends them in each answer to a recorded counter. No write waits for more than before.
  A daemon that is put back now also stops if the undone future had only sent a commit that the disk has, since nothing shows that the two are the same.
- The note takes what is left of the superblock's sector, which each commit writes anyway. A commit, a counter for the pool and a host's record in etcd have one more field each. A `cluster` of more than 200 bytes is refused. An old disk that a reboot exposes in this way costs the pool pages too, on an operator's order.
- A branch remembers 32 runs that changed something. After more, it takes every change up to the end of the forgotten ones for its own.

A copy of the disk that is taken on a branch, after a change, counts as old once the host has recorded a later commit, even if that changed no page. That is no bug. After a run's first change every commit counts as one, on a branch or not,
and only the host's own disk is promised to come back whole. The copy loses no pool page (`AMereCopyOfItCostsNoPoolPage`).

## What failed

Built and taken out: after a restart that reaches nobody, every read of a swap disk waits until a counter is recorded. The story with a restart then read nothing stale. But `DaemonThatIsPutBack` did as before, so the same machine still served the same page unless its daemon
happened to restart. And every guest of a current disk stood still after a restart in an outage, which breaks P33 and failed `OldDiskAfterAnOutage.AChangeThatIsNotRecordedIsNeitherAnsweredNorRead`.
Nothing on the machine can excuse a current disk from that wait: its living guests, its sockets and its boot id all go back with it.

The first check of the superblock's note also believed a pool that the host had never used. A host whose disk and etcd had both been lost took an incarnation twice, and the pool had copied a counter of the first.
Its current disk then counted as old, which `HostWithoutPool.LosesNoPageWhenAPoolThatEtcdHadForgottenReturns` caught. The pool's labels now count only if it has a manifest of the host.

For the label that both histories use, built and taken out: a new label for every counter that goes through etcd. That script then passed, but the pool's 16 places fill within seconds of plain writing, with no outage of etcd.
A lost change that is found today was then dropped (`PutBackWithoutThePool.IsFoundOutThoughItWritesForLongBeforeAndAfter`).
On paper, more places only move the limits. A node sees a few of the host's counters through etcd, and the host cannot know which. To drop one safely it would need the host's word on that very counter, and so either an answer from the host, which is out of reach, or a list of all.
Counting a dropped label as a lost change would cost a current disk all of its pages after 16 outages of etcd. Letting the nodes answer through etcd might work, but is a new protocol, and was not tried.

On paper: giving up the disk for any fence, if the start was not confirmed by another node. That mends only the second case, and brings back N740's loss for a host that restarts while etcd is down.

On paper too: reporting the kept counter in place of the present one. A write would then count as recorded although no other node had its counter.
And one kept counter for each source, without ids: the pool copies the host's own counters from etcd, and they cannot be told from the lost ones.

## Attack

The branches were attacked with real processes, in pools of two, three and five. **No current disk counted as old.** Eleven runs had about 1,650 kills and 350 losses of power, many during a start, and 200 spells on an empty disk or an exact copy.
The host reached nobody, etcd, the pool or part of it, with swap disks and memory guests. Every page was read back. Three things were found. The first two have since been fixed as far as described above, and the third is [N923](923-n923-a-write-is-held-by-an-unconfirmed-host.md). Those fixes were attacked in turn: the first two scenes now end with errors, and no stale page. Five more runs, with about 460 kills, 100 reboots and 85 spells on an empty disk or a copy, never took a current disk for an old one. Two of them had memory guests.

- **A daemon that restarts could still stay on an old disk for good.** The disk and its marker were copied on a branch that had made a change, and only the pool recorded the lost write. The old disk then wrote with etcd alone.
  Both histories have one branch id, so the pool dropped the lost change for the higher counter, and confirmed the disk. It served the stale page in 3 of 3 runs, and none if the copy was taken outside a branch.
- **The proof covers only the time until a source that knows answers.** A daemon that was running, and whose memory guest had passed the lost write, served a stale page afterwards too, in 3 of 3 runs. A second daemon on a copy of its disk and marker played the undone future.
  etcd then held a counter that the first had never sent, so a fix is possible. The proof itself is sound.
- **After a restart without etcd, writes were held and never refused** (P17), if a majority of the pool had rebooted. Such nodes answer pings but give no opinion, and `await_reach` took that for progress. The first fix did the same.

Read: the rollback marker has grown with the counter, so the first start after an upgrade to this fix counts as a reboot.

**The first fix brought a new way to lose local pages (N895).** Run: a current disk restarts alone, and takes a memory guest's swap-out. If a later start tells etcd of that change before the disk has dropped the kept counter, the disk counts as old, and all its local pages are given up.
That happened after a reboot whose start was killed between its write to etcd and its first commit, and after a start on an empty disk beside the same rollback marker. With that fix undone, both scripts lose nothing.

Run, and held: a current disk was killed or lost power at 12 moments each after its second opinion, in the next restart and in the next reboot, with and without such a swap-out. Only the moments named above cost pages.
An old disk was killed at 12 moments of the start that finds it out, and served no stale page afterwards.

Read, and nothing found: the wait for a second opinion beside `step_down`, in both orders, and the other ways in which a counter leaves the host. The question that a start asks the pool carries one, but without an epoch.

The labels were attacked with real processes, in pools of two, three and five. **No current disk counted as old** in seven runs with about 1,190 kills, 190 reboots and 140 restarts of pool nodes, while the host's reach kept changing. Three of them kept one incarnation throughout.
A paused daemon played the snapshot, and a second one on a copy of its disk and marker the undone future. The first then passed the lost write and restarted three times alone. It was found out whether only the pool or only etcd knew, and served the stale page in both cases before the labels. Without that future it lost nothing.
The second daemon also raises the pool's fence, so a daemon that never restarts was tried only in a script. It was found out even if one of the two nodes that knew had an old or empty disk, and the other returned late.

The note in the superblock was attacked with real processes, in pools of two, three and five. **No current disk counted as old, and no start after a reboot waited,** in four runs with about 415 kills, 295 reboots and 13 restores of etcd, while the host wrote, its reach kept changing, and some reboots met a hung disk or tore a write.
A daemon that was put back, passed the lost write alone and then rebooted was found out whether only the pool or only etcd knew. Without the note it served the stale page in both cases, and without that future it lost nothing.
Only read: the stamp joins the fields that a disk record's signature covers, so a build from before it takes a host's record for unsigned. No earlier release has to be supported yet.

The counters in the note and the stamps were attacked with real processes, in pools of two, three and five. **No current disk counted as old, and no page was lost or wrong,** in six runs with about 960 kills and 560 reboots of a host that was writing, while etcd and pool nodes were paused in turn.
Two of those runs restarted it many times in a row without a majority of the pool, to fill the note. These reboots tore no write. The three open cases, and an old disk that the new note exposes, were only read.
