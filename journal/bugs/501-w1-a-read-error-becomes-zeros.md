# W1: A read error reaches a paged guest as zeros

Found by the outside review.

## How it showed

An outside review gave a paged guest an ordinary disk with `aio=native` and one bad sector, 1.125 MiB from its start. `dd` succeeded, and read zeros from 1 MiB on.

## Cause

The preload library reads into paged RAM in pieces of 1 MiB. If a later piece failed, it returned the bytes read so far. QEMU takes a short asynchronous read for the end of the file, and fills the rest with zeros.
The library also serves asynchronous reads with synchronous calls, and some file systems end those short when an error follows. That gave the same result within one piece, and for buffers outside the RAM.

## Fix

A read at a given offset fails if any piece fails. An asynchronous read that comes back short reads on, until it has all, the file ends, or it meets the error.

The library's other paths were read for the same mistake. Writes and syncs pass the kernel's result on, and QEMU counts a short write as an error. `read` and `readv` still return a short count, because they have moved the file's position,
and the next call gives the error. The only calls that succeed without being made are the advice about huge pages, forks and dumps, and the unmapping of the RAM, on purpose.

## Test

`direct_io_test.SystemCallTest.test_an_asynchronous_read_that_meets_an_error_fails_instead_of_ending_short`, for libaio and liburing. It fails without the fix. The review's case now gives the guest an I/O error.

## Cost

One more system call for an asynchronous read that passes the end of its file.

## What failed

The review's patch mended only an error at the start of a piece.

## Attack

The review's case passes again. The bounce buffer, the reading on, and the hooks for libaio and liburing were read for another way to turn an error into a short count or a success. None was found.
