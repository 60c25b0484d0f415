# N775: A guest with a swap disk stays paused after an outage

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. The pool was away for longer than the write timeout. QEMU paused the guest, and it stayed paused after the pool was back, until an operator sent `cont`.

## Cause

The write was refused, as promised. But QEMU must not pass that error to a swapping kernel, so it pauses the guest, and nothing in QEMU or libvirt tries again.

## Fix

For the hypervisor that holds a disk, the daemon itself tries a write or a free again when it has timed out, as it does for a memory guest. Each attempt that fails still counts as a refusal, so REFUSALS is raised as before.

Plain NBD clients are refused as before. So is a write beyond the quota, which only an operator can mend, and one that belongs to the first pass of an incoming copy, so that such a migration fails.

## Test

`outage_test.OutageTest`. It fails without the fix.

## Cost

A monitor command that drains the disk, such as `stop` or `quit`, waits with the write, as it does for a read of a pool page and while the daemon is down. libvirt no longer reports an I/O error for such a guest.

## Attack

Run, with a timeout of 1 s and a pool that was killed or paused: a holder sent writes and frees of pool pages, and hung up after three attempts. On a new connection it changed half of those pages three times without waiting. When the pool was back, each had its last contents.
The host's disk was then lost during such attempts. The 40 pool pages that were being overwritten came back with their old contents.

Run: during the outage QEMU does not end on SIGTERM either, since it drains the disk first. It ends once the write is saved.

Read: while the pool is away no new catalog omits a page, so the attempts add nothing to the refusal log. A migration whose target can no longer save after the first pass now waits instead of failing, even if the source is paused by then; that was not shown.

**For its holder, a disk no longer keeps the letter of the promise that a swap-out is saved or refused.** The write stays unanswered. The guest never saw that refusal, though, and waited longer before, so the fix stays.
