# N708: `host ls` passes a short list for the whole

Found by an independent tester of the operator's tools.

## How it showed

A host was added from one copy of the cluster folder. While etcd was down, `host ls` from another copy left it out and succeeded.

## Cause

The command took a failed read of etcd's hosts for an empty list.

## Fix

It still prints the hosts that it knows. It then says that it cannot tell whether there are more, and fails. With a host's own key it shows only that host, and needs no etcd.

## Test

`second_folder_test.SecondFolder.test_without_etcd_the_copy_says_that_its_list_of_hosts_may_be_short`.

## Cost

A script that calls `host ls` without etcd now gets an exit status of 1 beside the list.

## What failed

Nothing.

## Attack

Run without etcd, as a table and as JSON, with the operator's key and a host's, and with etcd beside a paused host. All did as described, and the test fails on the earlier build. The other callers in the repository were read. One test of sharing relied on the old exit status, and has been changed.
