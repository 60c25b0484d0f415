# N993: A member joins under an id that was removed

Found by a test that failed once, `etcd_member_test.FormerHistory`.

## How it showed

After a restore, the two emptied members were started together. One of them logged that it had caught up, and its etcd then stopped, since its id had been removed. It would have caught up again at its next start, so only time is lost.
With 8,000 entries in the log, 2 of 12 runs showed it.

## Cause

A member took its id from its source's first answer. The other newcomer was still replaying its log then, and so listed the members from before `--alone`.

## Fix

The member asks its source again after the copy. With a quorum, the source has applied its whole log by then.

## Test

`etcd_member_test.StaleList` fails without the fix.

## Cost

One more request for each copy of a disk.

## What failed

Nothing.

## Attack

With real processes and 8,000 entries in the log, a member was restored with `--alone` and the emptied others were started close together: six times with three members, and once with five. All joined, and none stopped. That is too few runs to rule out a race that showed in 2 of 12. The test was run too.
