# L24: Pages beyond 2^23 extents read as errors

Found by the outside review.

## How it showed

A file that began at 64 MiB was grown to 2,200 GiB. Once the host had got to its last extents, acknowledged pages read as EIO.

## Cause

A page's location has 23 bits for its extent, and nothing limited the number of extents.

## Fix

The journal refuses a size that would give it more extents than its owner can name, before the file grows. A host's `nvm` is at most 16 TiB, so a new file is refused before it is made.

## Test

`wrong_disk_test`'s `test_a_file_does_not_grow_beyond_the_extents_that_a_page_can_name` fails without the fix: the daemon sets out to grow the file, and stops only because the test machine's disk is too small.
The review's script, on a build with its patch, is refused in both of its cases.

## Cost

A host has at most 16 TiB of NVM, and less if its file began small.

## What failed

Nothing.

## Attack

Run, on the build with the review's patch: a file of exactly 2 TiB, the most that is allowed, whose next extent was 200 before the last. Of 4,096 pages that were written, every fourth was read, and was right.
