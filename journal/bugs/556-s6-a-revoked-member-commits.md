# S6: A revoked etcd member still commits

Found by the outside review.

## How it showed

After `keys revoke etcd/2` and a restart of the others, a write on that member's own socket is committed.

## Cause

etcd checks the revocation list only for connections that it accepts. The others still dial the revoked member.

## Fix

Once the other members refuse the key, `keys revoke` removes the member from etcd, so that nobody dials it. It also removes any member that the configs do not list, which the thief may have added. It succeeds only when each remaining member has applied that.
With its new key the member finds that it is not listed, catches up, and joins under a new id.

A removal alone is not enough: etcd keeps the connections that it has accepted, and believes the sender that a message names. So a proxy now serves the peer port, and ends a connection when its key is revoked. No member needs a restart any more.

## Test

Both cases of `keys_test.RevokedMember` fail without the fix. The review's script `revoked_member_writes` no longer sees the bug.

## Cost

Each member has one more small process, and messages between members take one more hop over a Unix socket. On a crowded machine a write took 33 ms with it and 34 ms without, in the median of 150; it was not measured on a quiet one. Until the member is back, etcd has one fewer.

## What failed

Nothing.

## Attack

Run: another node's key at a member's address was accepted, which this fix had caused ([N830](830-n830-a-hosts-key-answers-as-a-member.md)). So was the revoked key after the member had joined again ([N713](713-n713-a-revoked-key-at-a-members-address.md)). Both are fixed.
The fix had also taken a name out of the members' certificates, on which `slow_names_test` relied.

With those fixes these held: revoking the leader, and one of two members; killing the proxy, after which etcd and its supervisor end and start again; killing etcd, which leaves no process; 12,000 writes with 30 MB while a member was away.
Only read: a leader that runs a hostile program. It is cut off in both directions before its removal is proposed.
