# N991: A long free is refused although it advances

Found by the simulator, with fresh seeds.

## How it showed

In seed 32100300 with `--mixed`, one of four pool nodes was down. A free of much of a thin disk was refused after 3.1 s, as if neither etcd nor the pool could be reached, 28 ms after other changes had been recorded (P15).

## Cause

A free works in slices of 512 pages, and each may wait for a catalog or for a record of its commit. All slices shared one deadline, so each had only what the earlier ones had left of the timeout.
In the end that was a millisecond, and the shortest wait was then enough for a refusal.

## Fix

Each slice has the whole timeout. The pager's batches and its retries at the quota share a deadline too. They are left so, since a memory guest keeps a page that is refused, and its eviction is tried again.

## Test

`SlowDisk.ALongFreeThatAdvancesIsNotRefused` fails without the fix. The seed passes.

## Cost

If the pool fails in the middle of a long free, the refusal comes a whole timeout after that, and not after the start of the free.

## What failed

Nothing.

## Attack

On real processes, an independent tester trimmed a thin disk of 4,000 MiB that had pages in 1,900 slices. All of them then read as zeros. With etcd and the pool killed just before the trim, or as it began, it was refused after one timeout, and every page that was read was as before.
A real free that advances for longer than the timeout was not run. The test fails without the fix. Nothing was found.
