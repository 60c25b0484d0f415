# N948: The advice of `keys revoke` never ends while another member has rebooted

Found by an independent tester of the operator's tools.

## How it showed

With real processes. etcd/2's machine was down while etcd/1's key was revoked, and then booted. etcd had no quorum, and the command, which said to repeat it until it succeeds, never did. Nothing was lost. That breaks P72.

## Cause

A rebooted member must hear from a quorum or from every member before it votes. The other two refuse each other, and the revoked one's word is worth nothing. So this is the case of a member that is away while another reboots, which needs an operator. But neither the command nor the runbook said so.

## Fix

"A stolen key" in the runbook has the steps: give that member the list of revocations, and run it with `--trust-disk`. The command points there. The wait itself stays, since the revoked member may hold the only other copy of a write.

## Test

`revoked_address_test.BesideAReboot` follows those steps, until the revoked member is back with its new key. Without the fix it misses the advice.

## Cost

None.

## What failed

Nothing.

## Attack

The change and its test were only read. Nothing was found. Five members were not tried.
