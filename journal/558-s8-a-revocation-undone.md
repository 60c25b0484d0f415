# S8: A revocation is undone before the nodes see it

## How it showed

The thief of the operator's key put etcd's record back at once. `keys revoke` succeeded, and the key went on working.

## Cause

The command succeeds once etcd has taken the list.

## Fix

Open. No fix has been tried yet. It should give the list to each node itself, and fail unless all confirm.

## Test

`open_security_bugs_test.UndoneRevocation` is expected to fail.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
