# N1535: A hole in the last block gets a whole NVM file refused

Found by an independent tester (a model) of the fixes to the operator's tools.

## How it showed

The tester made a hole of a file's last block, as fsck or a sparse copy could. The host refused the file as cut short, in two runs of two. Release 0.2.0 served every page.

## Cause

The fix of [X5](1005-x5-the-runbooks-copy-pads-an-unfinished-copy.md) took that hole for a sign of a padded copy. But the block holds only one of three superblocks.

## Fix

A file is refused only if the block before the last is a hole too.

## Test

`runbook_test.Copying.test_a_copy_that_lacks_only_its_last_block_is_whole` fails without the fix.

## Cost

None. A longer hole at the end cannot be told from an unfinished copy, and is still refused.
