# Z22: A start without etcd ignores a domain's limits

Found by an independent tester (a model).

## How it showed

With etcd down, a domain that named a minimum of 48 MiB, a maximum of 56 and a weight of 5 ran with 6, 64 and 1.

## Cause

They are set after the attach, by a `vm set`. That always writes to etcd, although etcd keeps none of them.

## Fix

The guest attaches with its limits, as for [Z21](1221-z21-minimum-that-does-not-fit-is-dropped.md). Its swap rate [needs no etcd either](1956-n1956-a-late-rate-undoes-a-change.md).

## Test

`LimitsAtAStart.test_they_hold_without_etcd` was the expected failure.

## Cost

None.
