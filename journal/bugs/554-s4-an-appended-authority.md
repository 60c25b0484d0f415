# S4: An appended authority is trusted

Found by the outside review.

## How it showed

An authority that was appended to the real one in etcd's record was installed by every node. Its `admin` then removed a VM.

## Cause

A node checked the first certificate of the text, and installed all of it. TLS trusts every authority in the file.

## Fix

A node installs only a text that is, byte for byte, what OpenSSL writes for one certificate. The same holds for its own certificate, and for the revocation list, which etcd parses by other rules.

## Test

`keys_test.AppendedAuthority`. Without the fix every node's `ca.crt` changed. The review's scripts `planted_authority` and `planted_authority_external` no longer see the bug.

## Cost

None.

## What failed

Nothing.

## Attack

Read only: what a node installs from each of etcd's records, and the checks on it. A certificate must be signed by the authority and be for the key that the file has now, so no other can take the authority's place. No break was found.
