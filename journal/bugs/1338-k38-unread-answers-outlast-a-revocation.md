# K38: A thief's unread answers keep the rightful node from etcd

Found by reading, in the attack on [N831](831-n831-requests-pile-up-in-etcd.md).

## How it showed

On processes. A host's key asks for 16 large answers, and leaves them unread. The key was revoked after 2.4 s, and the new key got its first answer after 11.0 s.

## Cause

The proxy allows 16 answers at a time for each node's name, whichever key asks. A revocation does not end those that are being sent, so they stay until their timeout of 10 s.

## Fix

The proxy keeps its accounts for each key. A renewed certificate has the same key, so it gains nothing, and the key that replaces a revoked one starts afresh.

## Test

`unread_answers_test.UnreadAnswers` failed before the fix.

## Cost

Each new connection compares its key with those seen so far, one for each node.
