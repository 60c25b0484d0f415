# N2131: Many large reads by another process hang a guest

Found by an independent tester (a model) of the fix for [N2085](2085-n2085-a-large-outside-read-hangs-a-tiny-guest.md), whose page foresaw it on paper. It is new since 0.2.0.

## How it showed

24 threads each read 8 MiB of a QEMU with a limit of 40 MiB. After 40 s, 20 of those calls still hung, and so did the guest's own next fault. On 0.2.0 all ended in 1.7 s.

## Cause

Each call pins up to 4 MiB before it lets any go. Together they pin the whole limit, and each waits for one more frame. A guest that held 32 MiB got no overdraft (`Frames::allow_overdraft`).

## Fix

The bound of 32 MiB is gone. Any guest whose frames have all been pinned for 2 s may take 4 MiB more. If those get pinned too, the next lap of its frames doubles the excess, until a call can end. The evictor then takes the frames back.

The bound was to keep a hypervisor from gaining memory by pinning it. But such a process can simply allocate memory.

## Test

`OutsideReader.test_many_reads_of_a_larger_guest` was the expected failure.

## Cost

A guest exceeds its limit by what the callers pin, up to 4 MiB each. If it faults meanwhile itself, the excess can be twice that. In the test, 48 calls took a guest with a limit of 40 MiB to between 150 and 167 MiB, and ended after 8 to 9 s on a busy machine (4 runs). It was within its limit 3 s later.

By reading, 0.2.0 used that memory too, and did not count it: a pinned page keeps its frame when it is punched out.

## What failed

On paper: give 4 MiB to one faulting thread at a time. Nothing says when a thread's call has ended, other callers can pin its pages too, and each turn would wait its own 2 s.
