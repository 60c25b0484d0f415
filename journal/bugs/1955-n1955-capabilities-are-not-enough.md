# N1955: A daemon with the capabilities is told to get them

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A daemon that was not root had `CAP_SYS_ADMIN` and `CAP_SYS_NICE`. It refused every paged QEMU, and named those two as the remedy (4 runs of 4).

## Cause

From reading: the daemon forbids core dumps, which gives its own `pagemap` to root.

## Open

Not tried yet: open that file once, before core dumps are forbidden.

## Test

`capable_daemon_test` is expected to fail.
