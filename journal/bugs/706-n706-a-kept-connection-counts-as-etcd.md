# N706: A stale connection or key counts as etcd's silence

Found by CI, where `keys_test.Revocation` failed once.

## How it showed

A host had been given a new key after a revocation, and `status` showed it healthy. `vm add` then failed with "etcd does not answer", although every member answered. A loop of revocations, each followed by `vm add`, showed it in 2 of 88 rounds.

## Cause

There are two causes, and each is enough. Which of them CI met is not known.

- The HTTPS client keeps connections open and used them again without a look. One that was made with the revoked key is closed by the member at its next request. One to a member that has restarted is closed already. The gateway tries each member once, so a stale connection to each of them fails a read, and a single one fails a change.
- A process has one `TlsKeys` for each listener, network and etcd member, and each looked at the key's files at most once a second. The listener could show the new key to `status` while the etcd clients still called with the old one.

## Fix

The client drops a kept connection whose other end has closed it, or that was made with earlier keys. `TlsKeys` looks at its files for every new connection, and counts a file's size as part of its version.

## Test

`KeptHttpsConnection`. Three of its four cases fail without the fix. The loop of revocations did not show the message in 64 rounds with it. On a machine with seven times more work than cores, `vm add` still failed now and then with "no answer in time", with and without the fix. That report is true.

## Cost

Four `stat` calls for each new connection and each request to etcd, and one `poll` for each kept connection. Not measured.

## What failed

Nothing.

## Attack

`keys_test.Revocation` passed 16 times in 16 on a machine with four to seven times more work than cores. `vm add` succeeded after each of 29 revocations, in half of them at once after the new key was copied, and after each of nine restarts of a member. Half-copied keys were checked only by reading. Nothing was found in the fix.

The test had one more way to fail. `keys revoke` asked etcd only once whether another folder had made a later key, so it failed, saying so, if etcd stalled for 4 s. That is mended as [N717](717-n717-a-revocation-gives-up-on-etcd.md).
