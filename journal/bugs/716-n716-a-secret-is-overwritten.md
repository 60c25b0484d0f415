# N716: `host add` overwrites a living host's secret

Found by an independent tester of the operator's tools.

## How it showed

An older `admin.toml` was unpacked over a cluster's folder. `host add` gave a number out again, replaced that host's secret and key, and succeeded. Under `up` that was the only copy, so all the host's pages were gone. `init` and `up` did the same to every key if only `admin.toml` was missing.

## Cause

`admin.toml` alone said which nodes and whether a cluster exist, and the new files were written over whatever was there.

## Fix

Before it writes anything, each of those commands fails if one of its files exists with other contents.

## Test

`second_folder_test.SecondFolder.test_an_older_or_missing_admin_toml_costs_no_key_or_secret`. In the tester's script the secret now survives, and the cluster starts once the newer `admin.toml` is back.

## Cost

If such a command is killed while it writes, the operator must move what it left away before repeating it. The message says so.

## What failed

Nothing.

## Attack

`host add` was run with an older `admin.toml`, also when only the secret was left of that host's files. It changed nothing, and both kinds of node could be added once the newer file was back. `init` still takes a folder that holds other files. The other writers of keys were read.

`init` takes no lock. Of twelve pairs that were started at once on one new folder, both succeeded in one.

[N813](813-n813-two-inits-at-once.md) mends that.
