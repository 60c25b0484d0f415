# N1974: A lower quota costs kept pages that the guest needs

Found by an independent tester (a model) of the ledger's fixes, on real processes.

## How it showed

A VM's quota was lowered after its host's disk had been copied. The host returned on that copy, and the guest, which had changed nothing, was stopped (3 runs of 3).

## Cause

To fit the quota, the recovery gives up the lowest pages. It does not know which of them the guest holds in memory. This is a gap in the fix for K11.

## Open

Not tried yet: choose once the guest has attached.

## Test

`test_a_lower_quota_costs_no_page_that_the_guest_needs` in `kept_pages_test` is expected to fail.
