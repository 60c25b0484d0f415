# N650: KVM pins pages of paged RAM for a nested guest

Found by a developer who followed up a suspicion of the outside review.

## How it showed

It was only read, by an outside review, in [journal 160](../160-direct-io-into-paged-ram.md). No lost store was reproduced.

## Cause

For a nested guest, KVM pins a few pages of its parent's RAM, such as the virtual APIC page, and gives their addresses to the processor. An eviction does not undo that, so the processor's later stores would be lost.

## Fix

KVM lets a guest run others only if its CPUID has VMX or SVM. The preload library hides both from QEMU, and refuses a processor that has either. This covers x86-64 only; on Arm, do not turn on `virtualization` for a paged guest.

## Test

`direct_io_test.SystemCallTest.test_a_guest_is_not_allowed_nested_guests`. It fails without the fix. It checks the system calls, not a nested guest.

## Cost

A guest with paged RAM cannot run nested guests under KVM. One with a swap disk can.

## Attack

Only read, and nothing was found. No nested guest was run.
