# Paging an unmodified QEMU

## The problem

The host daemon pages a memfd under a userfaultfd. Only the process that maps memory can make its
userfaultfd, so some code of ours has to run inside QEMU, and QEMU must not be changed.

## Options

Only the last was built; the others are on paper.

**A vhost-user device that takes part in postcopy migration.** QEMU hands such a device its RAM, but it is the
device's own mapping that gets a userfaultfd, not QEMU's.

**ptrace, to make QEMU call `userfaultfd`.** It would reach a static QEMU too. It is far more code, and of
a kind that depends on the processor.

**A preloaded library. Chosen.** It stands in for `mmap64`, `madvise` and `open64`; the rest is the same
`PagedMemory` that replaying guests use.

## What the library has to know

*Which mapping is the RAM.* Matching the VM's `--size` exactly would let a mistyped `-m` run unpaged. So it
takes the first `MAP_FIXED` block that is at least the resident limit, and the daemon refuses one that is too
large, with a message. The library cannot report that it was never loaded, so `run` stays as QEMU's parent and
waits to be told.

*Advice.* QEMU believes that the RAM is private, and gives a balloon's pages back with `MADV_DONTNEED`, which does not
free shared memory. The library turns it into `MADV_REMOVE`, and ignores the request for huge pages. A balloon down to 96 MiB
took a 256 MiB guest from 127 MiB resident and 115 MiB stored to 19 and 64.

*Pinned pages.* A read with `O_DIRECT` pins its page, and the disk writes to it later, without a fault. If the pager
evicts it in between, the guest gets the old bytes. We did not reproduce this. Dropping the flag quietly would change
what the operator asked of their disk, so the open is refused, as is VFIO. That check proved easy to get past; [journal/160](160-direct-io-into-paged-ram.md) replaces it.

## Measured

`make demo-vm`, software emulation, two guest processors, on a machine busy with other work, so the times are rough.

| | Swap disk: 256 MiB in a guest of 160 | Paged RAM: 180 MiB in a guest of 256, held to 160 |
|---|---|---|
| Writing it | 9 s | 4 s |
| A round with the host daemon killed | 24 s | 7 s |
| A round with a pool node killed | 31 s | 3 s |

The columns do not compare the two ways: the first guest has about twice as much swapped out. No word was
wrong, and the memfd, sampled every 2 ms, never passed 160 MiB.

Tried once by hand, and working: `-daemonize`, `-mem-prealloc`, `-machine q35`, free page reporting, and removing the
VM under a running guest, which stops it with a message.
