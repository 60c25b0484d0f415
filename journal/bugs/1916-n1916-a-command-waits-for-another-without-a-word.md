# N1916: A command waits for another without a word

Found by a model that looked for crashes and hangs.

## How it showed

`pool add` was silent for 44 s behind `keys publish`.

## Cause

It waited for the lock on the cluster's folder, which a stopped command can hold without end.

## Fix

It says what it waits for.

## Test

`folder_lock_test` fails without the fix.

## Cost

None.
