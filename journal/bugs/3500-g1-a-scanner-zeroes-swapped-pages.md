# G1: A read-only scan of the RAM's file turns swapped-out pages into zeros

Found by an independent tester (a model). Fixed.

## How it showed

Root mapped a paged QEMU's memfd through `/proc/PID/fd`, read-only, as a malware scanner does. Every swapped-out page then read as zeros, and `status` was healthy. If the daemon met such a page first, it stopped the guest beside a good copy.

## Cause

A read fault on a hole of a shared-memory file puts a page of zeros into the file, whichever mapping takes it. We call such a page a *stray*. The RAM was registered only for missing pages and write protection, so Linux mapped a stray for the guest without telling the daemon.

## Fix

The RAM is also registered for minor faults, before any stranger can map it: a write lease on the file makes each `open()` wait until the guest's library or the daemon has done that. RAM without a lease is registered at once. **The guest then gets no page that the daemon has not put there,** however the hole was filled: by a mapping, `fallocate`, a write, or a collapse.

- A minor fault on an installed page is served on the guest's fault thread (`pager/remapper.h`). One on any other page is a fault on a hole. The install then punches the stray out and copies again.
- Linux before 6.4 can map a page only writable. So a touch of an unmapped page that is being evicted counts as a store, and cancels that eviction.
- Twice a second the pager compares the file's size in memory with the guest's frames, and punches out what is not its own.
- A new daemon takes over no page that is all zeros, unmapped, and either unflagged, or was in transit while other strays exist ([N3857](3857-n3857-a-cleared-page-is-taken-for-a-stray.md)). If a guest has seen a stray in place of a saved page under an earlier daemon, it is stopped by name.

Guests that earlier releases started have no lease, and so are covered from their first attach. An earlier daemon could not serve those faults, which is one reason for disk format 10.

## Test

`tests/memory/scanned_ram_test.py`, whose two tests fail on 0.4.0, `StrayPages` and `LeasedRam`.

## Cost

Each guest has one more thread, and whoever opens its RAM waits up to 250 ms.

The pager learns which pages are in use by unmapping them. Once a guest is registered, which cannot be undone, each touch of such a page goes through the daemon: see [the options and the figures](../3501-what-minor-faults-cost.md).
Such a guest therefore also waits for a daemon that is down when it touches a resident page that is unmapped. One without the right to kernel faults gets EFAULT from a system call on such a page, as it always did on an absent one.

## What is left

A lease can be got round in two ways. A debugger can take the descriptor itself, with `pidfd_getfd`. And Linux ends a lease 45 s after an `open()`, which matters if the guest and its daemon both stand still for that long. Until the daemon next looks, within half a second of running, the guest may then read a stray. It is stopped by name if that page is still mapped or has been changed.

If a daemon is killed within the microseconds between flagging a page and installing it, and a stranger fills that hole and no other, the next daemon cannot tell it from a page that the guest has cleared.
