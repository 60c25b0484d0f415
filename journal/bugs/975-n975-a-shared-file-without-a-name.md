# N975: A paged guest whose RAM is a shared file without a name migrates as zeros

Found by reading the code.

## How it showed

Two QEMUs had `mem-path=/proc/PID/fd/N,share=on` for one memfd, and migrated with `x-ignore-shared`, which sends no RAM. Without paging the guest moved. With paging the source reported success, and the target had only zeros (P64).

## Cause

Paged RAM takes the place of its file, which stays empty. A shared file was refused only if it had a name, but `/proc` also leads to one that has none.

## Fix

`tierswap run` and `tierswap-qemu` refuse a shared `mem-path` that leads to such a file, if it is part of the RAM. A folder is still allowed, and so is `memory-backend-memfd`.

## Test

`ram_layout_test.UnsafeRamTest.test_so_is_a_shared_file_that_has_no_name` fails without the fix. The migration above is now refused at the start of its source.

## Cost

Such a guest cannot be paged.

## What failed

A process that is not paged can still open the file of a paged QEMU through that QEMU's own `/proc/PID/fd`, and sees zeros. No hook runs in that process.

## Attack

Its test was run again, and passes. Only read: a path that is missing, or has a name, is judged as before. By reading, a nameless shared file that is not the guest's RAM, such as an ivshmem device's, is refused too.
That was then shown, and is mended: `ram_layout_test.UnsafeRamTest.test_but_not_if_that_file_is_a_devices` fails without it. Such a file is not paged, so the reason does not apply to it.
Run after that: a nameless file is still refused as the RAM, a NUMA node or a DIMM, also if its back end is named by a path. Beside a device's file of the RAM's size, the RAM is what is paged.
