# N704: A page in memory is lost when two disks fail just after a join

Found by a test that failed during other work.

## How it showed

A test of [L21](541-l21-an-eviction-relies-on-lost-copies.md) failed when the random stream shifted. Two nodes join a pool of two, and the first two disks then fail every read. A memory guest has all its pages in memory, and is made to evict them 30 s later. It loses one.

## Cause

In the seconds before its disk counts as failed, a node hands over copies that are all holes. The new nodes list them, so the host counts two copies, and evicts an unchanged page without writing it.

## Fix

Once a node has called its copy of a segment damaged, the host counts at most one copy of that segment. So it writes such a page again, if it can write at all.

## Test

`GuestPage.NorIfTheyFailJustAfterOtherNodesHaveJoined`, which is the case that showed it, and fails without the fix.

## Cost

Unchanged pages of such a segment are written again, also after it has been mended, until the host restarts.

## What failed

Letting rebalancing move no copy with holes. Repair then passed them on instead, once the partner was down.

## Attack

Read only. No break was found. The mark is lost when the host restarts, and is set only once a node's answer has named the segment. A restart between the damage and the eviction was not tried.
