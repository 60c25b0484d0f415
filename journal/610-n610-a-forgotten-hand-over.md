# N610: A restored etcd makes spaced losses look like a joint one

## How it showed

By reading, while mending W10, and then in a script. Two pool nodes lose their disks in turn, with repair in between, and the first stays away until the second is emptied. etcd is restored from before the first loss. A host that loses its disk too, before it has written another catalog, then waits for an order to discard its pool pages, although they all survive. Nothing is deleted without that order, and no page is stale.

## Cause

Only the node that made a hand-over, and etcd, keep the record of it ([131](131-catalogs-are-repaired-too.md)).

## Fix

Open. Witnesses could keep hand-overs as they keep terms. But a forgotten term only makes a node wait, whereas a remembered hand-over lets it go on, so the record must be signed by its node, and must be known to be that node's latest.

## Test

`PoolWitnessInTurn.SpacedLossesCostNoPoolPageThoughEtcdForgetsTheHandOver` is expected to fail.

## Cost

None yet.

## What failed

On paper: believing a witness's copy of the record. A node that loses its disk and its record in etcd also forgets its bar, and pairs again in the old term. A witness that was down meanwhile would later vouch for a hand-over that no longer holds, and pages would be stale.

## Attack

Not attacked yet.
