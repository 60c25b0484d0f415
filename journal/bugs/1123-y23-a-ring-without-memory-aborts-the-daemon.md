# Y23: A daemon aborts when io_uring is short of memory

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

A preloaded library made `io_uring_submit` return ENOMEM, and a host or a pool node ended with SIGABRT.

## Cause

An `ensure` took the kernel's refusal for a broken invariant.

## Fix

The ring turns the refused entries into blanks, and hands their reads back. The reader threads make them. The ring is used again as soon as the kernel takes requests.

## Test

`tests/recovery/ring_without_memory_test.py` fails at c7a19e5d. The first script passes, also with `--pool`.

## Cost

None while the ring works.
