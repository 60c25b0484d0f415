# N714: A copy of a folder of `up` ruins the original

Found by an independent tester of the operator's tools.

## How it showed

A stopped cluster's folder was copied, and the copy was run and stopped. With three etcd members the original never became ready again. With one, all its local pages were errors.

## Cause

A file in each runtime folder names the node's rollback marker in shared memory, and `up` keeps those folders in the cluster's. The copy so advanced the original's markers, and the original's disks looked old.

## Fix

A marker holds the path of the file that names it. A file at another path gets a new marker, and the one that it named is erased, so both folders start as after a reboot. The first version of this fix left that one alone, and it could then confirm an old disk.

## Test

`RollbackMarkerFileTest.ACopyOfTheFolderHasAMarkOfItsOwn`. The tester's script passes.

## Cost

A node whose runtime folder is moved, or is mounted elsewhere, starts as after a reboot.

## What failed

Nothing.

## Attack

A folder of `up` with three members was copied, moved, moved over the original and reached through a link. Each started, with its own pages.

One new harm was found. A host's runtime folder was copied, and the host ran and wrote with the copy. Its config and its disk then went back, and it started while etcd and the pool were silent. The first marker had not advanced, so it confirmed the old disk, and the host served stale pages. The earlier build refuses. With an empty runtime folder in place of the copy, the case is [N724](724-n724-a-replaced-machine-with-its-marker.md). That is mended, as the fix now says, and the script passes.

Another tester ran that script again, and started a second daemon with a copied runtime folder beside the running host. On the same data folder it was refused, and left the marker alone. On a copy of the disk it erased the marker and replaced the first, as a start on another machine does. Nothing new was found.
