# N2063: One repair that cannot end stops all rebalancing

Suspected by an independent tester (a model) of the pool, from reading.

## How it showed

In the simulator, one damaged segment counted as single while its host was down ([L14](534-l14-damaged-copies-are-never-mended.md)). A new node then got no share of the other segments.

## Cause

No node moved a segment while any node had a single copy.

## Fix

Rebalancing goes on once the pool's total of single copies has stood still for 30 s.

## Test

`WaitingRepair.DoesNotKeepANewNodeEmpty`.

## Cost

A repair that makes no step for 30 s shares its links with those moves.
