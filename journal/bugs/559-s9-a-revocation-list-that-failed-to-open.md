# S9: A revocation list that failed to open is never read

Found by the outside review.

## How it showed

A member was out of descriptors when its `ca.crl` changed, and accepted the revoked key from then on.

## Cause

The new version of the files was noted before they were read, whether or not that worked.

## Fix

Files that did not load are read again at every look, once a second. Two like mistakes are mended too: an error from `stat` counted as an absent list, and a list that failed to open could be replaced by a shorter one from etcd.

## Test

`TlsNetworkTest.ReadsARevocationListThatOnceFailedToOpen`, which fails without the fix. The review's script `revocation_read_fails` no longer sees the bug.

## Cost

While a key file is broken, it is parsed once a second.

## What failed

Nothing.

## Attack

Read only: a failure of each `stat`, `open` and parse, in the reader of the keys and in their updater. No break was found.
