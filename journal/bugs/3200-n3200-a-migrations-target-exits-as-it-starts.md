# N3200: A migration's target exits as it starts

Found by CI, in `CheckOfATarget.test_it_ends_cleanly_if_it_is_told_to_quit`. It is in every release so far.

## How it showed

The test's first request to a paged target met a closed monitor. The harness did not print QEMU's console, so that was all that was known.
In a loop, 8 of 5,691 starts failed, on processes, with eight loops on eight cores. Each QEMU had exited with "the check of its migration has ended", although the check was alive. The source is not affected, since nothing has been sent by then.

## Cause

The library makes QEMU the owner of the check's monitor, so that each write there stops it. It then polls the lifeline once, without waiting, to see that the check still lives, and took any result but zero for a no.

QEMU's I/O thread writes that monitor's greeting at about the same moment: in 61 starts, it was within 130 µs of the poll 9 times. If the stop arrives during the poll, the check continues QEMU.
Linux would repeat the call, but a QEMU with a device on its standard streams has a handler for SIGCONT, without `SA_RESTART`. So the poll failed with `EINTR`. A domain of libvirt has no such device.

## Fix

The poll is repeated. The library's other calls that a signal can interrupt either did so already, or lead to another attempt. In the same loop, none of 6,807 starts then failed.

## Test

`CheckOfATarget.test_it_starts_although_a_signal_interrupts_its_polls`, which fails on the build before. The harness now prints QEMU's exit status and console when a monitor closes or never opens.
`earlier_domain_test` starts targets of earlier releases, so it blocks SIGCONT in them.

## What failed

- The first 876 starts, and 120 runs of the whole test, all passed.
- A race in QEMU's move of a monitor to its I/O thread was the first guess. Random delays of up to 400 ms in that thread gave no failure in 332 starts. They could not, since they move the greeting away from the poll.
- A kill by another test, through a reused pid, was the second. No test that ran beside it kills by a stale number.
