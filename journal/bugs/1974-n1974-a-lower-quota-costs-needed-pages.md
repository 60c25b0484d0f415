# N1974: A lower quota costs kept pages that the guest needs

Found by an independent tester (a model) of the ledger's fixes, on real processes.

## How it showed

A VM's quota was lowered after its host's disk had been copied. The host returned on that copy, and the guest, which had changed nothing, was stopped (3 runs of 3).

## Cause

To fit the quota, the recovery gave up the lowest pages. It does not know which of them the guest holds in memory. This is a gap in the fix for K11.

## Fix

The recovery keeps them all. The guest was within its quota, so the *surplus* is dead, and is charged no more than other garbage. The VM can neither read nor add a page meanwhile. When its guest attaches, the pager frees what that does not need, and only then has it accepted.

If the guest needs more than the quota after all, that quota never came into force. It is then raised, as a recovery does for pool pages.

## Test

`test_a_lower_quota_costs_no_page_that_the_guest_needs` in `kept_pages_test` fails without the fix. `GuestOnAnOldDisk.FitsALowerQuotaByGivingUpOnlyDeadPages` checks that the quota stays.

## Cost

The surplus keeps its room until the guest attaches or is found to be gone. For a stopped guest that can be long, and the room may have been promised to another VM.
