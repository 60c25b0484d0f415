# N852: `tierswap run` kills a paged guest, and spares an unpaged one

Found by an independent tester of the clients and connectors.

## How it showed

With `setpriv` or `unshare --pid` before QEMU, the guest booted and was paged, and was killed after 30 s for having "mapped no guest RAM" (P55).
Behind a script that dropped `LD_PRELOAD`, the command said that QEMU was stopped, and it ran on unpaged (P86).

## Cause

The library reported the RAM with a signal, which reaches neither another user nor another PID namespace, and ignored the failure. At its time limit the command killed only its own child.

## Fix

The library reports through an inherited pipe. If a wrapper has closed that, it sends the signal, and if that fails too it ends QEMU before the guest starts.
At the time limit the command adopts and kills all that its child has started, and says so if it may not.

## Test

`launch_test.WrappedQemuTest` fails without the fix. The tester's script passes.

## Cost

QEMU has two more descriptors. A migration's target is refused if it is the first process of a PID namespace, since the kernel would not stop it for [the check](976-n976-a-paged-guest-moves-onto-a-lost-disk.md).

## What failed

An unpaged QEMU that has left its parent before the limit, as with `-daemonize`, was not killed. [N718](718-n718-run-harms-its-neighbours.md) mends that.

## Attack

Run: a paged QEMU with `-daemonize`, and a migration's target behind `timeout` and `unshare --fork`. These work. An unpaged QEMU with `-daemonize` ran on.
Found: at the time limit the command also killed children that its process had before it. After `tierswap run A & exec tierswap run B`, the limit of B ended the paged guest of A, which the former build spared. [N718](718-n718-run-harms-its-neighbours.md) mends that.
