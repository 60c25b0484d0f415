# N957: A warning that cannot be written aborts a paged QEMU

Found by an independent tester of the clients and connectors.

## How it showed

QEMU's stderr was on a full disk, or its reader had gone. A DIMM that was plugged in, or an ioctl that the library refused, then ended the guest with SIGABRT.

## Cause

`fmt::print` throws when a write fails, and the library's hooks are called from C.

## Fix

The library and the launcher write their messages with a function that ignores such a failure.

## Test

`ram_layout_test.UnwritableLogTest` fails without the fix. The tester's script passes.

## Cost

None.

## What failed

Nothing.

## Attack

The first script was run again, and passes. The change was read. Nothing was found.
