# N2541: Leaving 0.2.0 by a reboot of every machine needs an order

It is the price of [N1512](1512-n1512-two-equal-misreads-hide-a-record.md)'s fix.

## Cause

The record log of 0.2.0 has no checksums in its sectors, so a misread can hide its last record. After a reboot nothing else confirms that log, and its node counts as a witness that has lost data. If a host and most of its witnesses reboot into this release together, too few are left to vouch for the host's disk.

## Open

The host waits for `trust-disk`, and no page is lost. An upgrade by restarts, as the runbook describes it, needs no order. Believing the log would bring the stale page back, so no fix is left to try.

## Test

`StoredPagesOfTheSecondRelease.test_a_reboot_of_every_machine_needs_no_order` is expected to fail. The test beside it gives the order, and reads every page.
