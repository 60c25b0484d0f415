# K33: A daemon in another PID namespace takes a holder for dead

Found by a reviewer (a model), from reading. The test below is the first to show it.

## How it showed

A hypervisor held a swap disk, and the daemon restarted in a PID namespace of its own. Another process of the hypervisor's user then opened the disk, and read its page.

## Cause

The list of clients holds process ids as the last daemon saw them, and `ClientProcess::may_be_alive` looks them up in the new namespace. This is what was left of [N652](652-n652-a-daemon-in-its-own-pid-namespace.md).

## Open

The fix left to try: record the namespace with each id, and take a process of another namespace for alive. From Linux 6.9 on, a pidfd can identify it.

## Test

`ForgottenHolder.test_a_daemon_in_another_pid_namespace_keeps_neighbours_out` in `tests/security/forgotten_holder_test.py` is expected to fail. It passes with its trigger left out.
