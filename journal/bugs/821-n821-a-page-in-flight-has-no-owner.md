# N821: A page that is still being committed has no owner

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [N656](656-n656-a-claim-that-outlives-its-pages.md). A hypervisor wrote its first page while the host's sync was slow, and exited. Another user was let in to the disk, which seemed empty, and read that page once the sync had ended.

## Cause

Only committed pages were counted.

## Fix

Pages that are being committed count too.

A write that has not reached the shard is cancelled when the daemon notices the hang-up. A neighbour that was let in before that moment could still get it, so another user now waits until the hypervisor's session has ended.

## Test

`neighbour_test.ClaimTest.test_a_page_that_is_still_being_committed_is_its_hypervisors`. It fails without the fix.
`DiskClients.AnEmptyDiskIsAHypervisorsUntilItsSessionHasEnded` fails without the second part, whose race was not met with real processes.

## Cost

None.

## Attack

Read only. The window that is named above is a little wider: a write that has reached the shard, and waits there for room or for the pool, is not counted either. That was not shown.
The second part of the fix covers both. It was only read, and nothing was found. Its test was seen to fail without it.
