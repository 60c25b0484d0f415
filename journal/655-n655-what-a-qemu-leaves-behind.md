# N655: After a reboot, the whole group can read what a QEMU left on its swap disk

## How it showed

In the attack on [S5](555-s5-a-neighbour-reads-swap.md). A hypervisor wrote a page and exited, and its host rebooted. A process of another user in `guest_group` then read that page. No running guest's pages are reached.

## Cause

The last holder's user is recorded only in the runtime folder.

The AppArmor lines for a host with transient VMs do not help, since they let every domain connect to every VM's sockets. And even before a reboot, the disk is open to the holder's own user, since a restarted QEMU must get it back.

## Fix

Open, and not tried. Record that user in the VM's spec, by a change that is ordered before the holder's first page, as `is_memory` is. It must also outlast a lost disk.
Refusing a disk whose last user is unknown would refuse every domain after a reboot.

Sockets in a folder for each VM's name would let a domain's AppArmor profile name a transient VM, but would change the URI.

## Test

`neighbour_test.HolderTest.test_what_a_hypervisor_left_stays_its_users_after_a_reboot`, which is expected to fail.

## Cost

None so far.

## Attack

There is no fix to attack.
