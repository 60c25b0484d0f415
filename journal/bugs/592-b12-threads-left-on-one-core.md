# B12: A killed daemon leaves a guest's threads bound to one core

Found by the outside review.

## How it showed

The daemon was killed while it had a guest's thread bound. That thread ran on and started another, which kept the one core for life.

## Cause

The next daemon released only the thread that the guest's notes named.

## Fix

The notes also say when the thread was bound. The next daemon releases every thread of the guest that was started since then and is bound to just that core. Until it has attached, they stay bound.
It cannot tell such a thread from one that was started during the outage and pinned to that very core on purpose. It does not look at child processes.

## Test

`CoreHandoffTest.TheNextDaemonReleasesThreadsThatInheritedABinding`, which fails without the fix. `thread_left_on_one_core.py`, a race, passes.

## Cost

One reading of the clock for each binding. The first page of a guest's notes has a new field.

## What failed

Nothing was built and discarded.

## Attack

Read: the release touches only threads of that guest which are bound to just that core. Run: the test and the review's script, which pass.
After C10's fix the same harm could come without a crash: [N661](661-n661-a-thread-is-bound-for-life-without-a-crash.md).
