# 493. What follows a guest to its next QEMU

## The problem

A migration, a restore and a revert each start a new QEMU, which got a new transient VM with the host's defaults. So they undid every `vm set`. On a draining host the new VM was refused, and a revert left the domain off.
The target also received pages in address order, and kept the last five eighths of them, whatever the guest had been using.

## Options

| Where the limits and the hot pages travel | Verdict |
|---|---|
| In QEMU's stream, through its exported `register_savevm_live` | Not built. That is no stable interface, and an unpaged target could not load the stream |
| `dbus-vmstate` | Not built. It needs a bus, takes 1 MB, and comes after the RAM, which is too late for the hot pages |
| In etcd, under the VM's name | Built earlier and undone ([N900](bugs/900-n900-a-moved-disk-forgets-its-quota.md)): any host can add a VM of any name |
| **The target's daemon asks the source's** | Chosen. etcd only lists the candidates |

Each end sends a SHA-256 of its own name and the domain's UUID. So a namesake, or a host with a stolen key, can neither answer nor learn anything. The answer has the limits, and a bit for each page: 512 KiB for 16 GiB.
A record in the socket folder serves the same end for a revert or a restore on one host. A boot goes by the XML alone, so that an operator has a way back to it.

A search ends after 5 s, and the guest then arrives with the XML's limits. Waiting longer would let a dead host's stale record stop an evacuation.

## Reverts on a draining host

Keeping the VM for a while after its guest would hold its quota, which is what a failed start did wrong. So the host removes it, and remembers the name for 30 s. Such a guest passes the drain, unless another host runs it: a refused migration costs nothing.

## Memory that is plugged in

Sizing the VM for `maxmem` was rejected, since that is often 4 TiB, and quota and index go by the size. Growing a VM would touch its index, its manifest and the guest's sealed notes. A VM for each block needed no change to the data path.
After a migration the block is on the command line, and the limits of the one VM are scaled to match.
