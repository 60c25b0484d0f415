# N711: An external etcd's certificates expire without a warning

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. With 29 days left on all three of an external etcd's certificates, `status`, the logs and the metrics said nothing.

## Cause

Only the cluster's own certificates were looked at.

## Fix

`status` reports CERTIFICATE_EXPIRING for the external members, their authority and the client certificate, with advice of its own. Each node counts its copies of the last two in its metric, and warns in its log.

## Test

`external_etcd_test.ExpiringCertificates`, which fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Only read, beside a run of its test. Nothing was found.
