# N953: A read overtakes a write whose client has hung up

Found by an independent tester of the core.

## How it showed

A client sent a write, and closed its connection. Another then read the old bytes, and a moment later the new ones. It took no fault, and happened in one round of a hundred. That breaks P11.

## Cause

A read is served on the VM's own thread. It could pass such a write in three places: in the closed socket, before the hang-up was noticed, and while the cancellation was on its way to the shard's loop.

## Fix

After another connection has begun a read, a session checks for a hang-up before its next change. A read of a page that is being changed waits until each closed connection's session has ended. The first reads after a cancelled change make one round trip to the shard's loop.
A read also asks whether its page has a change under way before it locates the page, and not only afterwards. Without that, one round in 1,800 still flipped.

## Test

`nbd_test.AbandonedWrites` failed in its sixth round without the fix, and passes 1,500 with it. The tester's script passes.
`RecordedRead` plays every order of a change's steps and a read's, so it always meets the race of the second part, and fails without the first question.

## Cost

One system call for a write that follows another connection's read, and one for each connection when a read meets a page that is being changed. It was not measured.

## What failed

Nothing.

## Attack

Run: 4,000 abandoned writes, trims, partial and pipelined writes and half-closed connections, with slow commits, a full disk and restarts. No read hung. The test fails without the fix.
Found: a fourth place. `Vm::locate` reads the table before it asks whether a change is unrecorded, and returns the old page if the change is applied and recorded in between. That flipped a page in 8 of 14,508 rounds, and in none of 13,914 with a build that also asks first.
The test `RecordedRead` was seen to fail without either of the two questions.
