# N2080: An unreadable start mark hides a loss from a migration

Suspected by an independent tester (a model) who read the fix for [K10](1310-k10-migration-succeeds-although-its-target-has-lost-pages.md).

## How it showed

On a simulated disk, one start mark became unreadable while the disk was watched. An earlier copy was then put back, and the check passed. It was not staged on real processes.

## Cause

A mark that could not be read was never written again. The other was then overwritten each time, without being read first.

## Fix

Each write numbers a pair of marks, always in turn, and either will do. If neither can be read, checks fail for 30 s, which ends the migrations under way.

## Test

`RunningMarks.ShowACopyBesideAMarkThatCannotBeRead` and `VouchForNothingWhileNoneCanBeRead` failed before the fix.

## Cost

A drive that fails its reads for a moment fails an incoming migration. The guest stays on its source.
