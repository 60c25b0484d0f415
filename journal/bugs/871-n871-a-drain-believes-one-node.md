# N871: A drain leaves a catalog with a liar alone

Found by a reviewer who attacked another fix.

## How it showed

In an attack on [S2](552-s2-one-pool-key-harms-any-host.md), a host's newest catalog lay on a node that was broken into and on one that drained. In 9 of 20 seeds the drain ended although no honest node had that catalog. By reading, the liar could then have shown an older one to a recovery, which would serve stale pages without any other fault in the pool.

## Cause

A draining node hands each catalog to a pair, and the first node answered for both. A host gets a receipt from the second, but a draining node got none.

## Fix

It then asks the second node itself which catalog that has, and otherwise tries again, with a first node chosen anew.

## Test

`HostileHolder.IsNotLeftWithTheOnlyCopyOfACatalogByADrain`, which fails without the fix.

## Cost

One more call for each host at the end of a drain.

## What failed

Nothing.

## Attack

Run, with ten seeds: a drain in a pool of four still ends while the host goes on storing catalogs on other pairs, and one node restarts.
Read: the second node answers from the catalog that it holds, and a second node that lies leaves the catalog with an honest first one. Nothing was found.
