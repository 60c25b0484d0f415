# N1531: A start by hand under umask 077 closes the way to the sockets

Suspected from the code by an independent tester (a model), and then repeated on a real host.

## How it showed

A host that made `run/tierswap/host` under that umask left the two upper folders with mode 0700. No hypervisor in `guest_group` could pass them, and a later start did not mend that.

## Cause

The missing parents of a private folder got their mode from the umask.

## Fix

Each parent that a daemon makes is searchable by all. Those that exist are left alone.

## Test

`handover_test.SocketFolder` fails without the fix.

## Cost

None.
