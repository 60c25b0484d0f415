# Y20: A pool node's misread stays in its cache

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

A pool node misread some 20 blocks once. With the other node down, reads still waited after 25 s. With its disk lost, 35 to 39 pages were errors.

## Cause

The cache answered the host's retries. The scrub read past the cache, found nothing wrong, and left it as it was.

## Fix

After wrong bytes, a host asks that node for an uncached read. The scrub of a suspect segment drops from the cache each block that the device has right. Its own retries, its reads of variants and its reads from peers all go to the device.

## Test

`test_also_the_drive_of_the_only_pool_node_that_is_up` in `tests/recovery/misreading_drive_test.py` fails at c7a19e5d on a buffered file. The first script passes, also with `--lost-disk`.

## Cost

None for a read that is right.

## What failed

At first the host asked uncached only of nodes that it counted as having a bad copy. A node that is still starting is never counted so, which an existing test showed once the simulated disk had a cache.
