# N745: A host makes its first change by itself, and so makes the real disk old

Found by reading for more of [N961](961-n961-a-lock-file-makes-the-first-change.md), and by two independent testers.

## How it showed

A libvirt domain ends while its host's daemon is down, as in every reboot. The daemon is started on an empty folder by mistake, and no client connects. Its own disk then counts as old, and every local page of the other VMs is an error. That breaks P92.

## Cause

The host removes the ended domain's transient VM, and a removal counts as a change. On a copy of the disk, two more steps did so unasked: finishing a removal that had begun before the copy was made, and a refill while the journal's reserve was short.

## Fix

- The removal of an abandoned transient VM is no change. The real disk comes back with that VM, and the host removes it again.
- Only the beginning of any other removal is a change. Every disk that has it finishes the removal by itself.
- A refill is the first change only while a guest's write waits for room. An admission that waits for the journal's reserve makes the first change itself.

Every other caller of `IndexWriter` was read. Each makes a harmless move, drops a memory guest's record, runs within a recovery, or serves a guest's write or an operator's command.

## Test

`test_and_if_a_domain_has_ended_meanwhile` and `test_and_if_it_has_ended_on_a_copy_of_the_disk` of `wrong_disk_test.ReturningDisk`, and `ReturningDisk.HasEveryPageIfACopyOfItHasFinishedARemoval`, fail without the fix. The testers' scripts pass.
`ReturningDiskWithFullTiers` fails if a refill may be the first change although no write waits. No test has reached a refill while the journal's reserve is short, so that case was only read. It cannot happen on an empty folder, which has no page to move.

## Cost

One field in a request. An ended domain's VM is listed again when the real disk comes back, for a second, or for a minute if it is a swap disk. A VM that an operator has removed never is.

## What failed

Built and taken out: putting the removal off until the first change. On a host's own disk that leaves the VM of an ended domain for as long as nobody writes, and a host cannot tell its own disk from a copy.

## Attack

Run by an independent tester: the two process tests fail on the programs from before the fix, and pass with it. A domain and another VM filled their disks in turns, so that both had pages in the pool. The domain then ended while the host ran on an empty folder, or on a copy of its disk.
The real disk came back with every page of the other VM, and the ended domain's VM went again after a minute. A new domain of that name could start at once, and a later loss of the disk brought no VM back. Nothing was found.
The refill, and the admission that waits for the journal's reserve, were only read.
