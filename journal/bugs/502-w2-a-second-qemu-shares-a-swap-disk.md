# W2: A second QEMU is given a running guest's swap disk

Found by the outside review.

## How it showed

A second QEMU was started with the options of a disk that a guest was swapping to, as a cloned domain would be. It ran `mkswap`, and the first guest read wrong memory.

## Cause

The daemon admitted every client, and `tierswap-qemu` took only a shared lock.

## Fix

The options of `vm show --qemu` and of `tierswap-qemu` ask for the export `hypervisor:NAME`. The process that is given it holds the disk until it exits, and any other that asks for it is refused, even root's.
It is also refused while another process uses the disk as a plain client. The daemon knows a process by its id and its start time, and writes those beside the socket before it answers, so a restart changes nothing.
`tierswap-qemu` now takes an exclusive lock as well, which fails before QEMU starts. [S5](555-s5-a-neighbour-reads-swap.md) uses the same record.

## Test

`neighbour_test.SecondQemuTest` and `libvirt_test.ClonedDomainTest`, each also across a restart of the daemon. Both fail without the fix. The review's case now has the second QEMU refused.

## Cost

The options of `vm show --qemu` have changed. Saved ones still work, but hold nothing, so print them again. The URI is the same.
A QEMU does not start while a plain tool has its disk open. Each new connection costs a read of `/proc`.

## What failed

QEMU's own image lock, on the migration blocker, would have needed no change to the daemon (on paper). But the blocker is deleted for a migration, and a neighbour need not ask for a lock.

## Attack

The review's case passes again.

Run: four QEMUs were started at once on one disk, ten times, with restarts of the daemon and one lost disk between. Exactly one got it each time.
The README's first VM was played as written, then again after a power-off, after SIGKILL, and through a stop and start of the whole cluster. A second QEMU was refused meanwhile.
A daemon that cannot see its clients' processes was a hole, and is mended: [N652](652-n652-a-daemon-in-its-own-pid-namespace.md).

Read: reused process ids, zombies, `-daemonize` and `-runas`, with nothing found. A QEMU that is given only the URI is a plain tool, and root's or the daemon's user's is let into a held disk, as the guide says.
Read, and mended since: a host that started without one of its VMs [forgot that VM's holder](774-n774-a-holder-is-forgotten-with-its-vm.md).
