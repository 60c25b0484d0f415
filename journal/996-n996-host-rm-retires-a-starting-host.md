# N996: `host rm --force` retires a starting host for which guests wait

Found by reading the code, in the attack on [L8](528-l8-host-rm-takes-a-new-vm.md).

## How it showed

A host lost its disk while a client had its swap disk open. Its new daemon answered, but waited for the pool. `host rm --force` retired it, and deleted the VM.
The runbook says that a host which answers and has a guest is refused.

## Cause

A host that is starting, or whose shard is too busy to report, lists no VM. The command took that to mean that none is in use.

## Fix

With `--force`, the command gives such a host 10 s to serve, and then refuses. A host that can never finish its start is retired once its daemon is stopped. `pool rm` treats a starting node alike.

## Test

`retirement_test.StartingHost` fails without the fix. It also retires the host after its daemon is stopped. No test has a busy host, whose answer the command treats the same.

## Cost

The daemon of a host that cannot start must be stopped before the host is retired, even if it has no guest.

## What failed

Nothing.

## Attack

Not attacked yet.
