# N2065: A host finds a new node late, although the pool is nearly all reserved

Found by `FullyReserved.AnIdleHostFindsANewNodeSoon`, once other changes had shifted its random draws.

## How it showed

Nine tenths of each node were reserved, and one of two hosts did not reach a new node within 3 s.

## Cause

A host compared the unreserved room with its own reservation alone. So it took the pool for roomy, and read the members only every 2.5 to 7.5 s.

## Fix

It compares that room with an eighth of what all hosts have reserved or use.

## Test

The same.

## Cost

In a pool that is over eight ninths reserved, each host reads the members from etcd once a second.
