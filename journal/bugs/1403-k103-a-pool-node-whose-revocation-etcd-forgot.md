# K103: A pool node stops if etcd has forgotten that its former key was revoked

Found by a reviewer (a model) who read the fix of [N824](824-n824-a-new-key-without-the-revocations.md).

## How it showed

A pool node was down while its key was revoked, and got only its new key. etcd then went back to before the revocation. The node refused to start, and asked for `ca.crl`.

## Cause

etcd lists another key for its number, and neither etcd nor the node knows that key to be revoked. That is just how a second node with the same number looks, which must not start.

## Not a bug

The refusal changes nothing, and names a remedy. The runbook's `keys publish`, a step after every restore, also ends it. A model that did not write this page read it, and agrees.

## Test

`SecondFolder.test_one_whose_revocation_etcd_has_forgotten_starts_once_that_is_published` follows that step. It passed with no change to the product.
