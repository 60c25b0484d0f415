# Z6: A host that is cut from one pool node is refused for good

Found by an independent tester (a model), on real processes.

## How it showed

An idle VM has reserved the rest of a pool of three, and another host loses its link to one node. After about 5,600 of 20,480 overwrites, every attempt got ENOSPC, with 157 of 960 MiB in use.

## Cause

By the tester's reading: a third of the reservation stays on the cut node, so the host must borrow. `Borrowing::check` charges it for its dead segments there, which it cannot drop.

## Fix

A node that is asked for a borrower's use, and has had no request for a grant from that host for 2 s, queries its peers about that host's segments. It drops those that two of their catalogs prove dead, as any replica query does.

## Test

`RefusalBesideRoom.NoneForAHostThatIsCutFromOnePoolNode` failed with all of 24 seeds without the fix.

## Cost

While a host borrows, a node that it does not reach asks about all of its segments at each pass of repair.

## What failed

On paper: counting the cut node as unknown. A stolen key could then lift its own limit by avoiding two nodes.
