# N2130: A large read by another process still hangs a tiny guest that has a huge page

Found by an independent tester (a model) of the fix for [N2085](2085-n2085-a-large-outside-read-hangs-a-tiny-guest.md). It is new since 0.2.0.

## How it showed

A QEMU with a limit of 3 MiB had one huge page. Another process read 4 MiB, that page included, with one `process_vm_readv`. The call hung (4 runs of 4), and so did the guest's own next fault. Without the huge page it ended within seconds.

## Cause

From reading: a pinned huge page cannot be split, so `LinuxGuestMemory::protect` fails. Those victims count as failed, not as pinned, and each restarts the count in `Evictor::count_pinned`. So the guest never gets its overdraft.

## Fix

A victim that cannot be protected counts as pinned.

## Test

`OutsideReader.test_one_read_of_a_tiny_guest_with_a_huge_page` fails without the fix.

## Cost

None.
