# N652: A daemon in a PID namespace of its own cannot know who holds a VM

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [W2](502-w2-a-second-qemu-shares-a-swap-disk.md). Such a daemon gave a disk to a hypervisor that it could not see; that was run. From reading, after a restart it would give the same disk to whichever process of that user came first, and then refuse the running guest. The same went for an unprivileged memory guest.

## Cause

The kernel reports every process outside the namespace with the id 0. They were told apart only by their users, and by whether they were still connected.

## Fix

A process that the daemon cannot see may not hold a disk, nor attach as a memory guest unless it is root's or the daemon's user's. The refusal says what to change. Plain NBD tools work as before.

## Test

`neighbour_test.HolderTest.test_a_daemon_that_cannot_tell_processes_apart_lets_none_hold_a_vm`. It fails without the fix.

## Cost

A daemon in a container must share the machine's PID namespace to serve QEMUs outside it. A pidfd could identify such a process, but only since Linux 6.9.

## Attack

Its test was run again, and the rest was read. The list of clients holds process ids as the daemon saw them. So a daemon that restarts in another PID namespace takes a living holder for dead, and lets in a plain client of that holder's own user. That was not shown.
