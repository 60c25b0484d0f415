# N1533: A start script's closed stderr becomes the guest's RAM

Found by an independent tester (a model) of the fixes to the operator's tools.

## How it showed

With `tierswap run vm -- sh -c 'exec qemu ... 2>&-'`, the RAM's memfd became descriptor 2. QEMU's messages went into it, and the pager killed the guest, in three runs of three.

## Cause

The fix of [X13](1013-x13-closed-stderr-becomes-guest-ram.md) reserved descriptors 0 to 2 only in our own programs. A script between them and QEMU could close them again.

## Fix

The preloaded library reserves them too, as it loads.

## Test

`closed_streams_test.ClosedStreams.test_it_has_them_although_its_start_script_closes_them` fails without the fix.

## Cost

Three system calls in each program under `tierswap run`. A stream that was closed is `/dev/null` there.
