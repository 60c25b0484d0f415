# N814: `tierswap run` ends a QEMU whose wrapper returns first

Found by an independent tester of an earlier fix.

## How it showed

`tierswap run ... -- setsid -f qemu...` killed its QEMU, and said that nothing was paged.

## Cause

Since [N718](718-n718-run-harms-its-neighbours.md), the command killed all that its child had left behind as soon as that child ended with no RAM mapped. QEMU had not got that far yet.

## Fix

If the child succeeds, the command waits for the report for as long as any process still has the pipe for it, or is an orphan that it has adopted. The limit of 30 s still holds, and a signal ends the wait.
It does not wait if the command line has `-daemonize`, since such a QEMU returns only once it has mapped its RAM.

## Test

`launch_test.DetachedQemuTest.test_one_whose_wrapper_returns_first_runs_on_only_if_it_is_paged` fails without the fix.

## Cost

An unpaged QEMU behind such a wrapper runs for 30 s before it is ended, like one without a wrapper. So does one whose `-daemonize` a script hides.
The command succeeds once QEMU has begun to map its RAM, and cannot tell of a later failure.

## What failed

A QEMU that has both such a wrapper and `-daemonize` is still ended, before its guest starts, unless it reports first. Waiting there too would let every unpaged QEMU that daemonizes run for 30 s.

## Attack

Run with a real QEMU: `setsid -f`, also for a target of a migration, and a wrapper that closes the pipe. Each was paged, and the command succeeded. A QEMU that fails and a command that maps nothing were reported at once, or when their last process ended. A signal ended the wait, and QEMU did not start after it. With such a wrapper and `-daemonize`, QEMU was ended, as described.

Only read: if `tierswap run` has children already, as after a shell's `exec`, it adopts no orphans. It then fails after the 30 s, but cannot end an unpaged QEMU that has detached itself. That was so before.
