# N2245: An unpaged domain of an earlier release migrates without its limits

Found by an independent tester (a model) of guests and operators' tools.

## How it showed

A domain was unpaged under 0.2.0. After the upgrade it migrated, and got the defaults.

## Cause

An unpaged guest has no VM, so only the launcher in its record shows that it runs. Earlier releases noted none.

## Fix

None: **this bug is open,** and no fix was tried. Left to try: search the machine's processes for that UUID. For a guest that is still paged at the upgrade, [N2241](2241-n2241-a-domain-of-the-first-release-loses-its-limits.md)'s pass could note its process.

## Test

`OfTheLastRelease.test_one_that_it_has_unpaged_migrates_with_its_limits` is expected to fail.
