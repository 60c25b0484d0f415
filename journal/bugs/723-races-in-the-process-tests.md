# 723: Races in the process tests

Found by running the process tests again and again on a crowded machine, and by reading them. In each case the test was wrong, not the system.

## A reboot that left the supervisor alive

`etcd_member_test.CurrentDisks.test_all_restart_at_once` failed with "Address already in use". An etcd member's supervisor holds its ports for a moment after etcd has been killed, and the next start waits for it by a lock in the runtime folder. The tests feign a reboot by emptying that folder, so they took the lock away and left the process, which no reboot does.

`Cluster.forget_uptime` and the audit's `Node.reboot` now wait for that lock first. With the supervisor held up for 4 s, the start fails without this and succeeds with it. A restart without a reboot still races the supervisor.

## A short list that came too late

The two tests of N952 stand in for a member, and answered one connection. The asker waits only a second, so on a busy machine the stand-in failed in its handshake, or the asker never heard the list and the test showed nothing. The tests now go on until the asker's log says that it has heard it.

## Process numbers that were given out again

`up` reaps a node that ends, and Linux may have only 32,768 numbers, which a run of the tests uses up in about 100 s. Three tests kill a member that may have stopped by itself long before. They could so kill a process of another test. This was not seen. `Cluster` now knows a node by its number and its time of start.

The watchdog's test likewise read the name of a kernel's worker that may have ended since it was listed.

## An answer that was taken for granted

`retirement_test.DeadPoolNode` demanded that a retired node's start leaves its disk unchanged. A start waits only 0.25 s for etcd, since it must not depend on it, and then commits as usual. The test now demands that every start stops, and that one which etcd answers in time changes nothing. `Retirement.StopsAPoolNodeBeforeItWritesToItsDisk` demands that of the first start.

`libvirt_test.MigrationTest` looked for a VM in a single `status`, which leaves out a host that takes over 1.5 s. It now asks `vm show`. `retirement_test.ReturningHost` did the same, and now asks `vm ls`. `api_test.Hypervisor` demanded health of a single poll, and now waits for it. Its failure did not name the problem, but only a slow etcd fits what it showed.

## QEMU crashed while a guest booted

Once in a day of tests, QEMU 7.2 crashed in the thread of a guest's second emulated processor. That guest was not paged. Without tierswap, a guest that switches virtio devices on and off from one processor, while the other sets timers, crashed QEMU in two of three runs of 35 s. With the second processor offline it did so in neither of two.

A booting kernel switches its devices so. The test guest therefore boots on one processor, and starts the second once its drivers are loaded, before any test begins. The first crash is too rare to repeat, so it is not proved to be the same one.

## Scripts that depended on their seed

These failed when every simulated world was given another seed. The system was right each time.

- `TwoDaemons.TheFirstDeletesNoPoolPageThoughEtcdHasForgottenTheSecond`, in 14 of 20 seeds: the pool fenced the first daemon, which stopped, so its free never ended. The script now also cuts the two groups of pool nodes apart.
- `InterruptedBranch.AnOldDiskIsFoundOut`: the page that it meant to change alone had moved to the pool. And a message that a cut had held back told the pool of the lost write, so the old disk was found out before the story began.

## What overload alone does

With five to seven times more work than cores, and ten tests at once in one scheduling group, etcd misses its 3 s or loses its leader, and commands rightly say so. The guests under software emulation outlast their 6 minutes. The tests are not made for that, and were left as they are.
