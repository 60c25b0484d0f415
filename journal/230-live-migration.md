# Live migration

## Paged RAM

`virsh migrate --live` needed no code of its own, because each host names [the domain's VM](227-running-under-libvirt.md) after itself. This guest has 1 GiB and has written 850 MiB, of which 330 MiB is swapped out at 1.6x.
It moved between two libvirtds of one overloaded machine, under software emulation, three times each.

| | Time | Downtime |
|---|---|---|
| Unpaged | 3.3, 5.4, 3.2 s | 808, 407, 179 ms |
| Paged on both sides | 25.9, 20.9, 16.1 s | 268, 227, 324 ms |

The downtime is no worse, since the last round sends pages that were just written, and those are resident. The time is five times as long: the source swaps in every page that it sends, and the target swaps out as much.

We counted the swap-ins later, with the same guest and a newer pager, and moved it back and forth four times. Unpaged, that took 1.5 to 4.2 s, with 260 to 830 ms of downtime.

| Move | Swapped out before | Time | Downtime | The source's swap-ins | Its swap-outs | The target's swap-outs |
|---|---|---|---|---|---|---|
| The first | 71,000 pages | 17 s | 276 ms | 104,000 | 45,000 | 95,000 |
| The next three | 95,000 pages | 31 to 33 s | 288 to 868 ms | 236,000 | 222,000 | 96,000 |

In the later moves nearly the whole guest was swapped in, 2.5 times what had been out. The likely reason is that a guest which has just arrived has its last pages resident, and the next migration
reads from the start, and so evicts them before it reaches them. Swap-ins on the target were below 100.

| While memory was being copied, we ended | Outcome |
|---|---|
| The target's QEMU | The source ran on with the right memory, and the target's VM was removed |
| Both host daemons, and restarted them | The migration completed, with the right memory |
| The source's QEMU | No guest is left, as with any QEMU. Both VMs were removed |

We injected no fault during the switch-over itself, which libvirt and QEMU carry out as they would without paging.

## A swap disk

QEMU can copy a disk while it migrates, and to QEMU a swap disk is a disk like any other. So with `--copy-storage-all`, and a new VM on the target, the guest arrived with the right memory.
The same command without that option would be accepted too, and would give the guest an empty disk. QEMU cannot make [the blocker](225-a-blocker-that-the-guest-cannot-eject.md) depend on a copy, so it stays, and the operator deletes it for the move.
[Journal 293](293-guarding-the-copy-of-a-swap-disk.md) later made the target insist on the copy.

## Moving cold pages without swapping them in

This is on paper. Pages in the pool need not move at all, but they are encrypted under the source's secret and listed in its catalog.
The source would hand over the VM's key and its part of the index, and the pool would have to change the owner of single records, since a segment mixes VMs.
QEMU would have to skip the absent pages, and it has no interface for that. One way is for the source to answer the migration thread's faults with zeros, which QEMU sends cheaply, and for the target to put the real locations back before the guest resumes.
A cheaper first step is for the pager to see that the reader is a migration: it could then read far ahead, and drop each page again once it has been sent.
