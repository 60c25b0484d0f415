# K23: A disk that comes back needs an order for its own unanswered write

Found by a random seed of the simulator, and listed as W1.

## How it showed

A host loses power over its first write since a start, serves from an empty disk, and gets its own back. It waits for `trust-disk`.

## Cause

A start records that its disk has served without later writes, and a recovery passed that on. It did not say that this was the very disk that now comes back.

## Fix

A recovered disk's heads name the last run of another disk, until it changes something. If that is the returning disk's own last run, its later writes contradict nothing that a guest has seen. Any other disk still needs the order (`ORDER_FOR_OTHER_LAST_WRITES`).

## Test

`RareWait.ADiskComesBackWithAnUnrecordedFirstWrite` was the expected failure. Spin checks the rule with up to four starts.

## Cost

A field in the head and on the disk.
