# N2062: `status` names neither a cut pool link nor a slow pool disk

Found by independent testers (models) of the pool.

## How it showed

With one link between pool nodes cut, `status` showed no problem. A drain then stood still, and `status` blamed a lack of room in a pool that was 15% full (2 runs of 2).
Nor did anything name a node whose syncs were so slow that hosts avoided it.

## Cause

A node reported only the peers that it had not heard since its start, and told only hosts that it was slow.

## Fix

`PEER_UNHEARD` also names a running peer that has been silent for 10 s, and a drain says that it needs nodes that it reaches.
`POOL_DISK_SLOW` names a node whose commits have taken half a second for 15 s. Such a node commits once a second by itself, so that its recovery shows although hosts avoid it.

## Test

`PoolTrouble`.

## Cost

Protocol 7 has two more fields, and `status` one more code, which is not critical.
