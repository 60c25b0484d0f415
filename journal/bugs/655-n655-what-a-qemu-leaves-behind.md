# N655: After a reboot, the whole group can read what a QEMU left on its swap disk

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [S5](555-s5-a-neighbour-reads-swap.md). A hypervisor wrote a page and exited, and its host rebooted. A process of another user in `guest_group` then read that page. No running guest's pages are reached.

## Cause

The last holder's user is recorded only in the runtime folder.

The AppArmor lines for a host with transient VMs do not help, since they let every domain connect to every VM's sockets. And even before a reboot, the disk is open to the holder's own user, since a restarted QEMU must get it back.

## Fix

The journal records the holder's user, by a change that is ordered before that holder's first page. The pages of such a disk also have a bit set in their version, as a memory guest's do.
A recovery that finds that bit cannot know the user, so it reserves the disk for root until its pages are freed. The runtime folder still knows better unless the machine has rebooted too, so a living QEMU keeps its disk.

A transient VM's files now have `_` in their name, as in `vm-3_ID.nbd`. The AppArmor lines that all domains share name only those, and a lasting VM's sockets go into its own domain's profile.
A transient disk admits only root and the daemon's user once its hypervisor has exited, since no QEMU ever comes back to it.

A lasting disk stays open to its last holder's own user, since a restarted QEMU must get it back. A user for each domain, or those AppArmor lines, keep neighbours out.

## Test

`neighbour_test.HolderTest.test_what_a_hypervisor_left_stays_its_users_after_a_reboot`, which first showed it, `neighbour_test.LeftoverTest` and `libvirt_test.ConfinementTest`. Each fails without the fix.
AppArmor itself was not run: the last test only matches the guide's patterns against the files.

## Cost

`HostChange` has one more field, and each VM is charged 16 bytes more of the journal. Versions start from a random point of 62 bits instead of 63.
After a reboot on an empty disk, an unprivileged QEMU is refused a disk that still has pool pages until [those are freed](../../docs/runbook.md#pages_lost). It could not have booted from it anyway.

## What failed

Nothing that was built. Keeping the user in the VM's record in etcd would not do, since a guest may start and swap while etcd is down, and etcd may go back.

## Attack

Run: a neighbour that becomes the holder while the host is on an empty disk read the pages of the disk that came back. That is [N820](820-n820-a-neighbours-claim-outlives-an-empty-disk.md), and is mended.

Read: recording a holder does not count as a change, so it does not keep a disk from coming back. Versions stay unique when the bit changes.
