# S8: A revocation is undone before the nodes see it

Found by the outside review.

## How it showed

The thief of the operator's key put etcd's record back at once. `keys revoke` succeeded, and the key went on working.

## Cause

The command succeeds once etcd has taken the list.

## Fix

The command gives the list to every host, pool node and member itself. Each answers with the list that is then on its disk, and the command succeeds only if all of those include its own. Otherwise it names the nodes, and fails. `keys publish` does the same.
etcd is written afterwards, when the thief is shut out of it. If a node has revocations that the folder lacks, the command adds them and asks again.

Four like mistakes are mended too. The node whose key is revoked is told as well, since a host accepts its own key. A node writes its longest list back if the file is damaged or replaced. The rename of a key file is synced. And the command fails if etcd cannot say whether another folder has made a later key, which [S7](557-s7-a-revocation-misses-a-renewal.md) had left open.

## Test

The three cases of `keys_test.ContestedRevocation` fail without the fix. The review's script `revocation_undone` no longer sees the bug.

## Cost

The command takes a second longer, and fails after 10 s while a node is down. The protocol has one more request.

## What failed

Nothing.

## Attack

Read, and nothing new found: a thief who answers for the revoked node, an outdated folder, a renewed authority, and an external etcd. A node that is in neither `admin.toml` nor etcd is not asked, as the runbook says.
Run: the tests above, and the revocation of a host's key during a flood. The old key's debt at etcd's proxy then held up the new key ([N831](831-n831-requests-pile-up-in-etcd.md), fixed).
