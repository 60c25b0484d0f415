# N813: Two `init` at once mix their keys

Found by an independent tester of an earlier fix.

## How it showed

Two `tierswap init` were started at once on one new folder. In one pair of twelve both succeeded, and the folder may then hold the keys of two authorities.

## Cause

Each looked whether the folder was free, and then wrote, without the lock that every other command takes. [N716](716-n716-a-secret-is-overwritten.md) only narrowed the gap.

## Fix

A new cluster's files are written under the folder's lock, after a second look for `admin.toml`. That covers `up` too.

## Test

`second_folder_test.NewFolder.test_of_two_inits_at_once_only_one_writes` fails without the fix.

## Cost

The folder must be on a file system that can lock it, as it already had to for `keys`, `host add` and `pool add`.

## What failed

Nothing.

## Attack

Three `init` were started at once on each of 40 new folders. Each time one succeeded, and the folder had one authority. Nothing was found. A file system that cannot lock was not tried.
