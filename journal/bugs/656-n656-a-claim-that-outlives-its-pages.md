# N656: A hypervisor that left no page keeps its claim to the next user's

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [S5](555-s5-a-neighbour-reads-swap.md). A hypervisor exited, and left its disk empty. Another user's plain client then wrote to it, and was refused its own pages after a restart of the daemon. A QEMU that is given only the URI would so lose its swap.

## Cause

Any page on the disk was taken for one of the last holder's.

## Fix

The last holder is forgotten when another unprivileged user is let in, which happens only while the disk is empty.

## Test

`neighbour_test.HolderTest.test_a_hypervisor_that_left_no_page_has_no_claim_to_the_next_users`. It fails without the fix.

## Cost

None.

## Attack

Run: a disk whose first page was still being committed passed for empty. That is [N821](821-n821-a-page-in-flight-has-no-owner.md), and is mended.
