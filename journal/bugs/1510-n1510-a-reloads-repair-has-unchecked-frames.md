# N1510: A reload's repair writes frames that it has not checked

Found by the developer (a model) who fixed X9, by reading the code.

## How it showed

Only in the simulator. The log's last block went bad in one copy after the follower had applied its first frames. The takeover seemed to repair it, but the log broke off once the other copy was lost.

## Cause

The takeover reads on from the follower's place. A repair wrote the whole block as it had read it, so the frames before that place were unchecked, or zeros. Unreadable blocks before that one were overwritten with zeros too.

## Fix

The block's earlier frames come from memory, and earlier blocks are left to the follower's repairs.

## Test

`FollowedDamage.ARepairOfTheLastBlockKeepsItsEarlierFrames`, which fails with the planted bug `repair-keeps-unchecked-frames`.

## Cost

None.
