# X29: The file `first_start` lets an empty member vote

Found by an independent tester (a model) of etcd's members.

## How it showed

One member was down, one lagged, and the third was empty and had that file. The last two formed a quorum as a cold start, and 8 pages of 8 were stale.

## Cause

The file skipped catching up, whatever the other members had.

## Fix

A member with the file announces that it is founding, and founds only once a majority says the same and no member is known to have a history (`src/etcd/founding.h`). Otherwise it catches up like any empty member.

## Test

`founding_test.Founding.test_one_empty_member_gives_no_quorum_to_one_that_lags` fails on 0.2.0. The tester's script passes.

## Cost

A member that starts late copies a disk, so it needs a quorum or an answer from every member.

## What failed

On paper: asking the others once at the start. A lagging member that comes up a moment later would still get the empty one's vote.

The first version deleted the file before it wrote the marker. A founder that was killed in between then waited for a member that had never started. `kill_points_test`, which kills a member at each sync in turn, found that.
