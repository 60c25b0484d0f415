# N1802: A list of hot pages that cannot be read ends the daemon

Found by a developer (a model), in reading for calls that can throw.

## How it showed

In a unit test, a folder took the place of the file that lists an arriving guest's hot pages. The process aborted when the guest attached.

## Cause

`std::istreambuf_iterator` throws if `read` fails.

## Fix

The file is copied through a stream, which does not throw. The list is only a hint, so the guest goes on without it.

## Test

`HotPagesFile.ThatCannotBeReadIsLeftOut` fails without the fix.

## Cost

None.
