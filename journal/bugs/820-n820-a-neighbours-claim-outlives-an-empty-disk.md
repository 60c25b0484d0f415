# N820: A neighbour's claim outlives an empty disk

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [N655](655-n655-what-a-qemu-leaves-behind.md). A hypervisor left a page in local NVM, and its host rebooted on an empty disk. The VM then had no page, so another user was let in as its hypervisor. The intact disk came back, and that user read the page.

## Cause

The holder in the runtime folder was always preferred to the user in the journal, although it may have been recorded beside another disk.

## Fix

If the disk has pages and the journal names their user, a start forgets a holder that would have been refused that disk. A recovery now records an unknown user instead of root, so that it differs from a hypervisor that really was root's. Only then does the runtime folder still know better.

## Test

`neighbour_test.ClaimTest.test_a_neighbour_that_held_the_vm_on_an_empty_disk_gets_no_page_of_the_disk_that_comes_back`. It fails without the fix.

## Cost

Another user's QEMU that was started on the empty disk loses its swap disk when the old one comes back. It had written nothing, or that disk would count as old. No field changes.

## Attack

Read only: a runtime folder with no holder, with root, with the same user and with another, against a journal with each. One hole was read, and not shown.
A recovered disk names no user, so a holder that was recorded beside yet another disk, on which the VM had no page, is still believed.
