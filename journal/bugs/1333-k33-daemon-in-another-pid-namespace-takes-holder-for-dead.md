# K33: A daemon in another PID namespace takes a holder for dead

Found by a reviewer (a model), from reading. The test below is the first to show it.

## How it showed

A hypervisor held a swap disk, and the daemon restarted in a PID namespace of its own. Another process of the hypervisor's user then opened the disk, and read its page.

## Cause

The list of clients holds process ids as the last daemon saw them, and `ClientProcess::may_be_alive` looks them up in the new namespace. This is what was left of [N652](652-n652-a-daemon-in-its-own-pid-namespace.md).

## Fix

Each line of the list names the PID namespace of its id. An id of another namespace is never looked up or signalled, and its process counts as alive. It is recognized by its user and its start time. A line of an earlier release counts as one of this namespace.

## Test

`ForgottenHolder.test_a_daemon_in_another_pid_namespace_keeps_neighbours_out` in `tests/security/forgotten_holder_test.py` failed before the fix. `DiskClients.AnIdOfAnotherNamespaceIsNeverLookedUp` covers memory guests.

## Cost

A daemon that has changed its namespace cannot see an earlier holder exit. That VM stays held until the daemon returns to the first namespace, the machine reboots, or the VM is removed.
