# N3855: A first read at the limit on open files ends the guest

Found by an independent tester (a model).

## How it showed

A paged QEMU had used up its descriptors, by hot-plugs. Its first read from a disk with `aio=io_uring` ended it with "io_uring has failed". A stock QEMU reads on. A guest that has just migrated has made no read yet.

## Cause

The library made its private ring at the first completion, when a failure could only end the process. The hook of libaio had the same mistake: it copied QEMU's eventfd at the first request, and failed that read with EMFILE.

## Fix

Both take their descriptor when QEMU sets up its ring or context. A failure there is one that QEMU expects.

## Test

`file_limit_test`, for both. They fail without the fix under QEMU 7.2, and pass with it under 7.2, 10.0.13 and 11.1.4.

## Cost

QEMU's event loop may use io_uring too, so a guest without such a disk now has one more descriptor and a ring of one entry.
