# N772: A domain with a swap disk does not wait for the daemon

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. `virsh start` failed while the daemon was down, although the guide says that it waits. After a reboot it did wait, but then got a blank transient VM beside its own.

## Cause

`tierswap-qemu` took the presence of the VM's files for a serving daemon, and their absence for a VM on another host. QEMU's `reconnect-delay` does not cover its first connection.

## Fix

`tierswap-qemu` waits until the daemon serves, and only then looks for the VM. [N959](959-n959-a-domain-does-not-wait-for-its-disk.md) covers a daemon that dies between that and QEMU's connecting.

## Test

`libvirt_test.AbsentDaemonTest`. It fails without the fix.

## Cost

One more request to the daemon at each start.

## Attack

Its test was run again, and the change was read. A start still fails at once, and changes nothing, if no daemon has made the socket folder since the reboot.
