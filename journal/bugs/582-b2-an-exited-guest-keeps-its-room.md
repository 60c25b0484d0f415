# B2: Without the pool, an exited guest's garbage fills local NVM

Found by the outside review.

## How it showed

The pool was away and local NVM was full. A guest exited, and 15 s later its pages still filled the disk, and another VM's writes were refused.

## Cause

A guest's pages are freed in order. The free stopped at the first page that was in the pool, and began there again at each attempt.

## Fix

While the pool takes no changes, the free of a memory guest's range first frees all of its local pages. If the pool fails in the middle of a free, that happens at the next attempt, 10 s later.

## Test

`GuestPage.TheLocalPagesOfAGuestThatHasExitedAreFreedWhileThePoolIsAway`, which fails without the fix. `departed_guest_keeps_its_room.py` passes.

## Cost

One more pass over the range, while the pool is away.

## What failed

Nothing.

## Attack

Broken, by running: if the host reaches the pool but no catalog can be stored, as when the nodes cannot reach each other, 115 local pages stayed.
A memory guest's free that is refused now also frees the local pages behind the refused one, so they go after 10 s.
`GuestPage.TheLocalPagesOfAGuestThatHasExitedAreFreedWhileThePoolTakesNoCatalog` fails without that. The review's script passes.
