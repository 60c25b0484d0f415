# N830: A host's key answers as an etcd member

Found by a reviewer who attacked another fix.

The first fix of [S6](556-s6-a-revoked-member-commits.md) caused this.

## How it showed

A member was stopped, and a process listened on its peer port with the key of a host on the same machine. The other members took it for that member.

## Cause

etcd used to demand a name that only members' certificates had, also when it dialled. That setting went when a proxy took over the peer port. Then any certificate for that machine's address passed.

## Fix

That of [N713](713-n713-a-revoked-key-at-a-members-address.md): the proxy dials too, and accepts only the certificate of the member that it dials.

## Test

`revoked_address_test.AnotherKeyAtAMembersAddress`, which fails without the fix. Before the fix of S6 it fails only for another member's key.

## Cost

That of N713.

## What failed

Nothing.

## Attack

Read only. The dialer relays nothing until the certificate's name is that of the very member. Nothing was found.
