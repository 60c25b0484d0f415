# 859: Suspicions that were only read

Testers who read the code raised these. The first three were checked against the code, but not reproduced, and nothing was changed for them.

## `init` accepts one address twice

It does. Only one of the two nodes can listen there. Every caller checks the name in a node's certificate, so the other counts as down, `status` says so, and one node cannot pass for two copies. `operator_test.OneScreen` relies on it to list 400 silent hosts.

## A domain may fail to start, and not wait, while the daemon cannot start

The unit's `RuntimeDirectoryMode=0700` should close the socket folder at each start, and the daemon opens it to `guest_group` again once it listens. A launcher gives up after eight denials in a row, which take over 2 s.
So if the daemon keeps ending before it listens, as with a bad config or a port that is taken, `virsh start` would fail with a message about permissions. A daemon that crashes later leaves the folder closed only for moments. No guest has run by then, and the start can be repeated. It takes a running systemd to show.

## A suspended machine trusts an old answer

A pool node deletes a third copy only within 250 ms of asking who has the other two. It measures that on a clock that stops while the machine is suspended.
If it is suspended within that time, another holder may begin to give its copy away, and count on this one just before it is deleted. The segment would then have one copy until repair makes another. The simulator's clock runs on during a pause, so it does not show this. Drain a pool node before you suspend its machine.

## A missing step for discards

[Real VMs](../../docs/qemu.md) said that `swapon -d` alone gives quota back, while [deployment](../../docs/deployment.md) also marks the disk as not rotational. Both now have that step.
