# Z22: A start without etcd ignores a domain's limits

Found by an independent tester (a model).

## How it showed

With etcd down, a domain that named a minimum of 48 MiB, a maximum of 56 and a weight of 5 ran with 6, 64 and 1.

## Cause

They are set after the attach, by a `vm set`. That always writes to etcd, although etcd keeps none of them.

## Open

The fix left to try: give the record's limits to the endpoint, so that the guest attaches with them.

## Test

`LimitsAtAStart.test_they_hold_without_etcd` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
