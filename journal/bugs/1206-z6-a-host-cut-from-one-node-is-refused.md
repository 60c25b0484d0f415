# Z6: A host that is cut from one pool node is refused for good

Found by an independent tester (a model), on real processes.

## How it showed

An idle VM has reserved the rest of a pool of three, and another host loses its link to one node. After about 5,600 of 20,480 overwrites, every attempt got ENOSPC, with 157 of 960 MiB in use.

## Cause

By the tester's reading: a third of the reservation stays on the cut node, so the host must borrow. `Borrowing::check` charges it for its dead segments there, which it cannot drop.

## Fix

Open. None was tried. Have the cut node drop what its peers' catalogs prove dead, or count that node as unknown.

## Test

`RefusalBesideRoom.NoneForAHostThatIsCutFromOnePoolNode` is expected to fail. In the simulator it failed with all of 24 seeds, and passed without the cut.
