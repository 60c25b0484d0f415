# G1: A read-only scan of the RAM's file turns swapped-out pages into zeros

Found by an independent tester (a model). Fixed.

## How it showed

Root mapped a paged QEMU's memfd through `/proc/PID/fd`, read-only, as a malware scanner does. Every swapped-out page then read as zeros, and `status` was healthy. If the daemon met such a page first, it stopped the guest beside a good copy.

## Cause

A read fault on a hole of a shared-memory file puts a page of zeros into the file, whichever mapping takes it. We call such a page a *stray*. The RAM was registered only for missing pages and write protection, so Linux mapped a stray for the guest without telling the daemon.

## Fix

The daemon also registers the RAM for minor faults. **The guest then gets no page that the daemon has not put there,** however the hole was filled: by a mapping, `fallocate`, a write, or a collapse.

- A minor fault on an installed page is served on the guest's fault thread (`pager/remapper.h`). One on any other page is a fault on a hole. The install then punches the stray out and copies again.
- Linux before 6.4 can map a page only writable. So a touch of an unmapped page that is being evicted counts as a store, and cancels that eviction.
- Twice a second the pager compares the file's size in memory with the guest's frames, and punches out what is not its own.
- A new daemon takes over no page that is all zeros, unmapped, and either unflagged, or flagged and saved while other strays exist. If a guest has seen a stray in place of a saved page under an earlier daemon, it is stopped by name.

The daemon registers, and not the library, so guests that earlier releases started are covered from their first attach. An earlier daemon could not serve those faults, which is one reason for disk format 10.

## Test

`tests/memory/scanned_ram_test.py`, whose two tests fail on 0.4.0, and `StrayPages`.

## Cost

The pager learns which pages are in use by unmapping them. Each touch of such a page used to be served by the kernel, and now goes through the daemon: see [the options and the figures](../3501-what-minor-faults-cost.md).
A guest therefore also waits for a daemon that is down when it touches a resident page that is unmapped. A guest without the right to kernel faults gets EFAULT from a system call on such a page, as it always did on an absent one.

## What is left

If a daemon is killed within the microseconds between flagging a page and installing it, and a stranger fills that hole and no other, the next daemon cannot tell it from a page that the guest has cleared.
