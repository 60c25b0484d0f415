# C4: `aio=native` takes a descriptor for each request

Found by the outside review.

## How it showed

With the usual limit of 1,024 open files, a paged guest with a deep queue on a slow disk got I/O errors. If the daemon was away meanwhile, QEMU had no descriptor left with which to reconnect, and the guest hung for good.

## Cause

The preload library copied the request's eventfd for each request, so that QEMU could not close it before it was signalled.

## Fix

A context keeps one copy of each eventfd. Each request renews that copy in place, which needs no new descriptor, and stays right if the number has been given to another eventfd.

The same code ended QEMU if it could not start one more thread. A request now waits for a thread that exists, and fails if there is none.

## Test

`direct_io_test.SystemCallTest.test_a_deep_queue_of_native_aio_takes_no_descriptors` queues 1,536 reads with no descriptor free. It fails without the fix. Both of the review's cases pass.

## Cost

None.

## What failed

The review's patch kept the first eventfd for a context's whole life, and would have signalled the wrong one for any other.

## Attack

Both of the review's cases pass again. The limit on threads now has a test, `direct_io_test.SystemCallTest.test_a_limit_on_threads_does_not_end_the_hypervisor`, which aborts without the fix. The sharing of the eventfd was read, and nothing was found.
