# X9: A reload leaves a bad journal block as it is

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

One copy of a block went bad, and a reload followed. When the other copy went bad later, all 1,024 local pages were lost. A restart would have rewritten the first.

## Cause

The follower dropped all of its repairs, since some could be writes under way.

## Fix

It drops only those from its own place on, which it reads again. The others are written under the lock, unless the log has been trimmed past them.

## Test

`test_the_new_one_rewrites_one_bad_copy` in `tests/daemons/reload_on_damage_test.py` fails at c7a19e5d. `FollowedDamage` tries each block, and a trim. The first script passes.

## Cost

None that we know of.
