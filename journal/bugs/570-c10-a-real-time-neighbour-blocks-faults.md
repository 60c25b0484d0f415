# C10: A neighbour's real-time thread blocks a guest's faults, and then the host

Found by the outside review.

## How it showed

A real-time thread spun on one core for 2 s. A guest's fault waited as long, with other cores idle. When that guest exited, the shard's loop waited for its fault thread, and so did every VM.

## Cause

The fault thread stayed bound to the core of its last fault, so Linux could not move it out of the other thread's way.

## Fix

The fault thread moves to the faulting core, and at once allows itself all of the daemon's cores again. Linux leaves a real-time thread on its core unless another real-time thread is there.
It moves only to a core on which it has just seen the faulting thread. A neighbour that takes that core within those microseconds still holds it up, until it next yields.

## Test

`CoreHandoffTest.AFaultThreadIsFreeToLeaveTheCoreThatItFollows`, which fails without the fix where real-time priority is permitted. It spins no real-time thread, since that would hold up the tests beside it. `fault_thread_behind_a_realtime_thread.py` passes.

## Cost

Each move to another core takes one more system call, and a reading of the thread's file in `/proc`. It was not measured.

## What failed

Nothing was built and discarded.

## Attack

Run: the review's script passes. But the fix let another fault thread drive this one off its core while a guest's thread was bound. See [N661](661-n661-a-thread-is-bound-for-life-without-a-crash.md), which is mended.
