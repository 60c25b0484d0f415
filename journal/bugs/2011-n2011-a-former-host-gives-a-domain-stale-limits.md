# N2011: An unpaged or renamed domain gets stale limits from a former host

Found by an independent tester (a model) of the fixes to limits, on real processes.

## How it showed

A domain was shut off on one host, booted on another, given new limits, unpaged, and migrated back. It got an entitlement of 40 MiB instead of 56. So did one that had another name on its source.

## Cause

Only a call to every host finds such a source. The fix for [Z23](1223-z23-migration-under-new-name-drops-domains-limits.md) spared that call if the target had a record of the domain, and had not handed it over. But a boot elsewhere needs no handover.

## Fix

Whenever no VM of its name has a guest that resumes, every host is asked.

## Test

Both tests of `FormerHost` in `other_starts_test` failed before the fix.

## Cost

A revert or a restore calls every host too, and takes 5 s longer while one is down.
