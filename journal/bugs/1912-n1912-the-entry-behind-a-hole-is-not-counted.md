# N1912: The only entry behind a hole in etcd's log is not counted

Found by the model that fixed [N1911](1911-n1911-a-torn-write-keeps-etcd-down.md), by reading.

## How it showed

One member had two acknowledged entries, and lost a sector of the first. The others had only the first. After a reboot of all three the second was gone, and the era was only a cold start.

## Cause

Each record's checksum continues that of the one before it. So the first record behind a hole cannot be checked, and the reader passed over it.

## Fix

Any entry that can be parsed behind a hole counts for how far that log had come. It is evidence only, and is never applied.

## Test

`torn_write_test.TwoEntriesUnderWay.test_so_is_an_entry_that_lies_only_behind_a_hole` fails without the fix.

## Cost

None.
