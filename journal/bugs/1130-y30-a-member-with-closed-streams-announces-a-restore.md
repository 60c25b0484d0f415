# Y30: An etcd member that starts with its standard streams closed answers nobody, and then announces a restore

Found by an independent tester (a model).

## How it showed

A sole member that was started with `<&- >&- 2>&-` ran for 20 s without answering. Its next start began an era "after a restore", on an untouched disk.

## Cause

The pipe between etcd and its supervisor got descriptors 1 and 2, and the log was then put over 2. The supervisor took that for etcd's end.

## Fix

That of [X13](1013-x13-closed-stderr-becomes-guest-ram.md), with no further cost.

## Test

`tests/daemons/closed_streams_test.py` starts each kind of daemon in that way. It fails without the fix. The tester's script now passes.
