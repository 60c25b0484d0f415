# N955: The API denies a VM whose name is percent-encoded

Found by an independent tester of the clients and connectors.

## How it showed

A libvirt domain's VM has a name such as `web@0`, which URL libraries send as `web%400`. GET, PATCH and DELETE answered `not_found`, so a scheduler took a running VM for gone.

## Cause

The rest of the path was taken for the name, as it was.

## Fix

It is decoded. A path that cannot end with a name is `invalid`.

## Test

`api_test.Scheduler.test_a_name_may_be_percent_encoded_and_a_wrong_path_denies_no_vm` fails without the fix. The tester's script passes.

## Cost

None.

## What failed

Nothing.

## Attack

Run: 18 paths with double, cut-off and wrong encodings, zero bytes, slashes and bytes that are not UTF-8. None reached a wrong VM or harmed the daemon.
