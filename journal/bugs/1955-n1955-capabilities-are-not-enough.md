# N1955: A daemon with the capabilities is told to get them

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A daemon that was not root had `CAP_SYS_ADMIN` and `CAP_SYS_NICE`. It refused every paged QEMU, and named those two as the remedy (4 runs of 4).

## Cause

From reading: the daemon forbids core dumps, which gives its own `pagemap` to root.

## Fix

[Counting references](1595-n1595-a-real-time-thread-stalls-every-eviction.md) needs no `pagemap`, and works with `CAP_SYS_ADMIN` alone, or with `CAP_BPF` and `CAP_PERFMON`. On a kernel without BTF the daemon must still be root, and the refusal now says so.

## Test

`capable_daemon_test` failed before the fix.

## Cost

None of its own.
