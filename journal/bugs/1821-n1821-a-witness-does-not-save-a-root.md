# N1821: A witness that has a head without its catalog does not save the root

An untried lead from an earlier reading of the code, repeated in the simulator.

## How it showed

The witnesses took the head of an overwrite, but not its catalog, so an external etcd recorded the drop. The pool nodes read that root and restarted. etcd went back, and the host lost its disk. It then served the old page.

## Cause

A node saved a root's head only if its own head as a witness was lower. But only a head from the root shows that etcd may have held drops.

## Fix

The node also saves it if it lacks the catalog that the head names.

## Test

`LoneEvidence.OutlastsARestartOfWitnessesThatTookTheHeadWithoutItsCatalog` fails without the fix.

## Cost

At most one commit a second, on a witness whose catalogs lag.
