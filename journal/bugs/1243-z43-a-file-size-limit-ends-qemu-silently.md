# Z43: A file size limit ends a paged QEMU without a message

Found by an independent tester (a model).

## How it showed

With a limit of 100 MB and 256 MiB of RAM, `tierswap run` exited with 153 and printed nothing. The same QEMU ran unpaged.

## Cause

Paged RAM is a memfd, to which the limit applies. `ftruncate` raised SIGXFSZ before its error could be reported.

## Fix

`create_memfd` checks the limit first, and its refusal names it.

## Test

`Memfd.BeyondTheFileSizeLimitIsRefusedWithTheCause` is ended by that signal without the fix.

## Cost

One system call for each memfd. The limit must still be at least the guest's RAM.
