# Z23: A migration under a new name drops a domain's limits

Found by an independent tester (a model).

## How it showed

A target with the source's UUID and another name got an entitlement of 40 MiB instead of 56, a weight of 1 instead of 4, and no swap rate.

## Cause

`SourceSearch` seeks the source only by the new name.

## Open

The fix left to try: seek it by a digest of the UUID.

## Test

`LimitsThatFollow.test_through_a_migration_under_a_new_name` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
