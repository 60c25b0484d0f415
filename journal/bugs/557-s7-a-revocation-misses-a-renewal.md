# S7: A revocation misses a renewed certificate

Found by the outside review.

## How it showed

One copy of the cluster folder renewed a certificate. `keys revoke` from another copy succeeded, and the key went on working with the renewed certificate.

## Cause

Each renewal had a new serial number, and only the folder that had made it knew that number.

## Fix

A renewal keeps the serial number, so one entry revokes every certificate of a key. `keys revoke` also revokes the certificate that etcd lists for the name, since another folder may have given that holder a later key.

## Test

`keys_test.TwoFolders`, both cases of which fail without the fix. The review's script `revoke_misses_renewal` no longer sees the bug.

## Cost

Two certificates now share a serial number, which X.509 discourages. OpenSSL and etcd accept it. `keys/renewed` is no longer written or read.

## What failed

Nothing.

## Attack

One break was shown, and mended. Any `keys` command from an outdated folder published that folder's revoked certificate over the later one. A `keys revoke` from there then succeeded, and the later key went on working. A revoked certificate is no longer published. `keys_test.TwoFolders.test_an_outdated_folder_does_not_make_etcd_forget_that_key` fails without that.

Read, not shown: if etcd misses the one read of the published certificate, `keys revoke` from an outdated folder missed the later key, and succeeded. It now fails; see [S8](558-s8-a-revocation-undone.md).
