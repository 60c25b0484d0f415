# Z38: A copy of a certificate is renewed or replaced in its place

Found by an independent tester (a model) of the operator's tools.

## How it showed

With `keys/admin-old.crt` beside the original, `keys renew` succeeded and renewed only the copy. `keys revoke admin` wrote the new key over the copy, and left `admin.toml` on a revoked key.

## Cause

`KeyRing` kept the first certificate of each name, in the order of the directory.

## Fix

Every `keys` command refuses a folder with two certificates of one name, before it changes anything. It names both files.

## Test

`slips_test.Slips.test_a_copy_of_a_certificate_is_not_renewed_or_replaced_in_its_place` copies a file, and a node's whole folder. It fails without the fix. The tester's script passes.

## Cost

An operator who keeps copies in the cluster's folder must move them out first.

## What failed

On paper: using only the files that the configs name. The scheduler's key has no config in the folder.
