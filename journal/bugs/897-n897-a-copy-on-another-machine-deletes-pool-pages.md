# N897: A start on a copy of the disk, on another machine, deletes the pool pages of living guests

Found by an independent tester who read the code.

## How it showed

A host's daemon is stopped while its memory guests live on. It is started by mistake on another machine, with a good copy of its disk, and no guest writes there. It then returns to its own machine and disk. Every pool page of those guests was lost, which breaks P92.
With an empty disk on the other machine nothing was lost. Nor is anything on the same machine, where the daemon sees the guests' locks.

## Cause

The other machine has no locks, so it frees the pages of every memory VM and removes every transient one. That rightly counts as no change, and the original disk keeps those VMs. But only a disk that had been recovered spared the segments that it emptied. A copy deleted them.

## Fix

A host that has ever run on two machines, and has a memory VM or a transient one, deletes and compacts no segment between a start and its first change.

## Test

`other_machine_test.LivingGuests.test_nor_if_it_had_a_copy` fails without the fix. Both tests also check that a living domain keeps its transient VM.

## Cost

After a restart of such a host, the pool room of guests that have ended comes back only with its first write, or its first change to a VM. Until then a neighbour that overbooks may be refused.

## What failed

Nothing was built and discarded. The same tester suspected that a copy which finishes a removal makes the original old. The fix for [N961](961-n961-a-lock-file-makes-the-first-change.md) covers that.

## Attack

On real processes, a host that had changed machines was killed four times under load, beside a full pool and the pages of a memory guest that then ended. No write was refused, and the room came back after the first one. The test fails with the former build. Nothing was found.
