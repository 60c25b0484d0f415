# L24: Pages beyond 2^23 extents read as errors

## How it showed

A file that began at 64 MiB was grown to 2,200 GiB. Once the host had got to its last extents, acknowledged pages read as EIO.

## Cause

A page's location has 23 bits for its extent, and nothing limited the number of extents.

## Fix

The journal refuses a size that would give it more extents than its owner can name, before the file grows. A host's `nvm` is at most 16 TiB, so a new file is refused before it is made.

## Test

`wrong_disk_test`'s `test_a_file_does_not_grow_beyond_the_extents_that_a_page_can_name` fails without the fix. The review's script is refused in both of its cases, so its patch is not needed.

## Cost

A host has at most 16 TiB of NVM, and less if its file began small.

## What failed

Nothing.

## Attack

Not attacked yet.
