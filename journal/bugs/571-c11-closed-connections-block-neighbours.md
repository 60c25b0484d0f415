# C11: A client that asks and hangs up blocks other VMs

Found by the outside review.

## How it showed

One client asked for 4 MiB and hung up, again and again. The daemon grew, and another VM's requests then took seconds.

## Cause

A connection that closes gives back its VM's budget at once. But its batches stayed in the queue of the workers, which all VMs share, and were still read and decrypted.

## Fix

A worker skips a batch for which nobody waits any more. Skipping is quicker than making one, and the batches that are still wanted are within their VM's budget.

## Test

`Batcher.DoesNoWorkForRequestsThatWereDropped`. It fails without the fix. The review's case passes.

## Cost

None.

## Attack

The review's case passes again. Read: a batch that is shared by a closed connection and a living one is still done, and none gains a waiter once it is queued. Nothing was found.
