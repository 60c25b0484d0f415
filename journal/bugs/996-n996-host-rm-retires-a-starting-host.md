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

Run: hosts with a disk client or a memory guest that began to serve during the 10 s, or restarted as the command began; a starting host that restarted during the wait; and a busy one, whose shard's thread was held. All were refused. A host without a guest was retired once it served, and so was one whose daemon was killed during the wait, as any dead host is.
Read: the audit, the campaign and the runbook force only the retirement of a host that is dead or paused, which the change does not touch. Nothing was found.
