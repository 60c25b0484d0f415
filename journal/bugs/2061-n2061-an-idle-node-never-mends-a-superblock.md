# N2061: An idle node never mends a superblock

Suspected from reading, and then shown by a developer (a model).

## How it showed

In the simulator, the three superblocks of an idle journal went bad, two minutes apart. The next start refused the whole disk.

## Cause

Only a commit writes the superblocks, and the scrub read only the log.

## Fix

The scrub reads them too, and makes a commit if one is bad while another shows that this is still the node's disk.

## Test

`IdleSuperblocks.AreMendedBeforeTheLastGoesBad`.

## Cost

Three sector reads a minute, and one commit a minute beside a sector that stays bad.
