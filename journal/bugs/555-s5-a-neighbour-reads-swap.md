# S5: Any process in `guest_group` reads and changes any VM's swap

Found by the outside review.

## How it showed

A process of another user in that group found a socket in `/proc/net/unix`, and read and changed the pages of a VM whose own client was connected.

## Cause

File permissions were the only check, and under libvirt every QEMU has the same user and group. The memory socket trusted a guest to have taken the lock file, so a neighbour could also attach in the place of a guest that was between two daemons.
And the group could write to that lock file. One byte in it made the next daemon take a swap disk for the memory of a guest that had left, and free its pages.

## Fix

The daemon checks who connects to either socket, against the record of [W2](502-w2-a-second-qemu-shares-a-swap-disk.md). [The rules](../../docs/qemu.md#who-may-use-a-vm) are in the guide.
The group may only read the lock file, so a guest locks it with `flock` and a read lock. The guide to libvirt asks for a security module or a user for each domain, and its AppArmor lines allow no write to a VM's files.

What a QEMU leaves on its disk when it exits is open to other processes of its own user, since a restarted QEMU cannot be told from those.

## Test

`neighbour_test.NeighbourTest`, whose five tests fail without the fix. The review's case now has the neighbour refused.

## Cost

A program that attaches its own memory as an unprivileged user must [lock differently](../../src/attach/README.md). A disk that holds one user's pages is refused to another until it is trimmed, or removed and added again.

## Attack

The review's case passes again.

Run, and mended: [N652](652-n652-a-daemon-in-its-own-pid-namespace.md), [N653](653-n653-a-neighbour-breaks-a-handshake.md) and [N656](656-n656-a-claim-that-outlives-its-pages.md). Run, and mended later: [N655](655-n655-what-a-qemu-leaves-behind.md).

Read: a handshake that is begun before the holder comes, a connection that outlives its process, a change between disk and memory, and the launch socket. None reaches a held VM's pages.
A neighbour can still take or lock a VM that nobody uses. Its guest then fails to start, and no page is shared. The AppArmor lines were not tested.
