# Direct I/O into paged RAM

## The problem

A direct read pins its buffer, and the device writes to it later without a fault. If the pager saves and evicts the page in
between, the guest gets the old bytes. [Journal 050](050-paging-qemu.md) knew this on paper, and refused `O_DIRECT` in `open64`.

That was not enough. Given a descriptor, as libvirt gives one, QEMU sets the flag with `fcntl`. A real guest then computed a
wrong checksum of its disk three times out of three, and a test program found 7,116 wrong pages in a million.

## Options

Only the last was built; the others are on paper.

**Hook more ways to get the flag:** `fcntl`, `recvmsg`, and a scan of inherited descriptors. Another process that shares the
descriptor can set the flag at any time, and FUSE pins without it. No check of the descriptor can be right, even one made at each read.

**Drop the flag.** It has the same race, and fills the host's page cache against the operator's wishes.

**Trap reads with seccomp, and emulate them.** A trap kills a thread that blocks `SIGSYS`, as QEMU's do. A supervising thread costs two context
switches for every `readv`, because a filter cannot see where the buffers are, and needs a thread for each read that blocks.

**Make eviction safe against pins,** by waiting for earlier I/O or with `UFFDIO_MOVE`. This is what `aio=native` and `aio=io_uring` will need. It is a change to the pager, and is left for later.

**Bounce in hooks, and refuse the rest with seccomp. Chosen.** The hooks of `read`, `pread`, `readv`, `preadv` and `preadv2` read
into a private buffer of at most 1 MiB whenever the target is paged RAM. They never ask what the descriptor is. They mark
their own system calls with a constant in an argument that the kernel ignores, and a filter fails unmarked reads that could reach the RAM.
So a call that misses the hooks gets an error, never wrong bytes.

The filter also fails Linux AIO and io_uring, and every `ioctl` that is not on a list of harmless kinds. A list of forbidden kinds would miss the next driver.
vhost-net and vhost-scsi share their requests, so a hook looks at the device when it is claimed with `VHOST_SET_OWNER`.
Refusing vhost-scsi's own requests would be too late: by our reading, QEMU sends them when the guest starts the device, and exits if they fail.

There are two filters, because QEMU opens its disks before it maps its RAM. With only the later one, `aio=native` would be accepted and then fail the guest's first request.

Pins for reading are left alone: direct writes, `vmsplice`, `MSG_ZEROCOPY` and vhost-net's zero-copy sends. An evicted page that is still pinned keeps the contents that it had.

## Measured

On a busy machine, with QEMU 7.2:

| | Before | After |
|---|---|---|
| Checksums of a `cache=none` disk on a passed descriptor, in a guest | 3 of 3 wrong | 0 of 7 wrong |
| Pages read directly by four threads | 7,116 wrong in a million | 0 wrong in 199,854 |

The price is one more copy for each read into the RAM, buffered reads included. We did not measure it.

## What remains

- The refusals of devices were tested by their system calls; the test machine has no such hardware.
- QEMU's children inherit the filters. One that bypasses the hooks, such as a static program, cannot use `readv`, nor `read` into what in QEMU were the RAM's addresses, which [lie far from its own](bugs/903-n903-a-child-of-qemu-cannot-read-at-some-addresses.md).
- KVM itself pins a few pages for a guest that runs nested guests. That was not tried, and the filter cannot see it. The library now [hides nesting from the guest](bugs/650-n650-nested-guests-pin-pages.md).
