# N1650: Old denials make a page that has moved count as lost

Found by two independent testers (models), each by reading the code.

## How it showed

In the simulator. A page's only holder was cut off from the host, and the other nodes denied having it. Repair then gave one of them a copy, and its disk took seconds to answer the host's next call.
Meanwhile the first holder lost its disk, and denied having it too. The host reported the page lost while that call was still open. It was not staged on real processes.

## Cause

`PoolReader::is_gone` needed three denials in a row from each node, however old they were.

## Fix

The reader notes when it last ruled out a node that might have had the bytes. Every node must deny them in a call that began after that, and the members are listed again after it too.

## Test

`MovingCopy.IsNotLostBecauseItsNewHolderOnceLackedIt` fails without the fix, with "lost data: vm0 page 0 had a surviving copy".

## Cost

A page whose copies are all damaged fails one round of calls later, which is about 0.1 s.
