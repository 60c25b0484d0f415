# X8: A reload onto a damaged journal kills the good daemon

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

Both copies of a journal block were bad. The running daemon still read all 1,024 pages right. A reload killed it, and then no daemon could start.

## Cause

`Journal::follow` took every break in the log for a race with the writer. And a running daemon never read its log again, so nothing mended it while that was possible.

## Fix

The follower checks the log's end with the code of a start, and against the rollback marker. A break that shows twice in the same commit is damage, unless the log was trimmed past it. The reload then fails, and the old daemon stays.

A running journal also reads its log back, and replaces a damaged one with a checkpoint. So the same reload works a little later.

## Test

`tests/daemons/reload_on_damage_test.py` fails at c7a19e5d. `FollowedDamage` and `LogScrub` try each block of a log with three kinds of damage. The first script passes.

## Cost

A node reads its log at up to 12.5 MiB/s, and rests for a minute after each pass. A block that loses both copies between the follower's reading and the takeover still stops the new daemon, if it is among the last two commits.
