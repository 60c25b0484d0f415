# X5: The runbook's lines pad an unfinished copy, and the host serves from it

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

ddrescue stopped early on a full disk. The next lines padded the copy and named it `nvm0`. The host served from it, with 1,138 of 4,096 pages as errors.

## Cause

`truncate` and `mv` ran whatever had become of ddrescue, and so undid the daemon's check of the file's length.

## Fix

The lines are [one chain](1004-x4-the-runbooks-copy-leaves-a-blank-disk.md), and nothing pads the copy. ddrescue writes zeros only for the sectors that it has tried and could not read. It also calls a copy finished when the drive has dropped out and failed every read, so it now gives up after 3,000 failed reads or 100 bad areas.

A node also refuses a used file whose last superblock lies in a hole, however that was copied.

## Test

`runbook_test.Copying` interrupts a copy, and copies from drives with a bad last block and with no answers past 2 MiB. It also starts a host on a padded copy. It fails with the former page and daemon. The tester's script now passes.

## Cost

An interrupted copy starts from its beginning. A drive with more damage than those limits needs the operator to raise them.

## What failed

On paper: resuming from ddrescue's map. If the daemon has run in between, that mixes two states of the file.
