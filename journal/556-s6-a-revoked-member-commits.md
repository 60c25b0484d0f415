# S6: A revoked etcd member still commits

## How it showed

After `keys revoke etcd/2` and a restart of the others, a write on that member's own socket is committed.

## Cause

etcd checks the revocation list only for connections that it accepts. The others still dial the revoked member.

## Fix

Open. No fix has been tried yet. The revocation should also remove the member from etcd's list, so that it returns under a new id with its new key.

## Test

`open_security_bugs_test.RevokedMember` is expected to fail.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
