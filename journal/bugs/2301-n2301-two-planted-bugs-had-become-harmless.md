# N2301: Two planted bugs had become harmless

Found by `make test-all`.

## How it showed

Nothing caught `recovery-hears-too-few`, and no seed of 5,000 caught `second-copy-of-a-frame-is-ignored`. The other planted bugs were caught.

## Cause

Later fixes had put a second guard behind each changed line. Since [K2](1302-k2-a-restarted-node-forgets-the-roots.md), every start beside an external etcd hears all nodes. And a replay now tries both copies of a frame once more, through the cache.

## Fix

Each bug is planted where both guards pass: in the list of silent nodes, and in `FrameLog::take_frame`. What must catch them is unchanged. It costs nothing.

## Test

Both cases of `planted_test.PlantedBugs` failed before, and pass now.

A model that did not write the change judged it as strict: each planted bug still breaks its stated rule.
