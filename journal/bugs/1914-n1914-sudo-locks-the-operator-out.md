# N1914: A command run with sudo locks the operator out

Found by an independent tester (a model) of the operators' tools. Release 0.2.0 has it too.

## How it showed

Root ran `keys renew` in an ordinary user's cluster folder. That user's `status` then failed, and `keys ls` called the authority's key damaged, and advised restoring it.

## Cause

A file is replaced by a new one, which belonged to root and had mode 0600. And a key that could not be read counted as an empty one.

## Fix

Root writes with the file system ids of the owner of `admin.toml`, wherever that user may write. That covers `keys revoke` and the new folders of `host add` too. A key that may not be read is reported as such.

## Test

Two tests of `sudo_test` fail without the fix. The tester's script passes.

## Cost

None. Files that root has already taken over need one `chown`.

## What failed

On paper: changing the owner after writing. Root would follow a link that the user had put in the draft's place, and give its target away.
