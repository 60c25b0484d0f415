# H7: A stopped host's freed pages keep an overbooked pool full

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

With `overbook = 2`, a host frees many pages, and then dies or its drive hangs. Another host's writes get ENOSPC although all pages fit.

Pool nodes pack a host's released records only once it has been silent for 15 s, and a write is refused after 10. A host whose drive hangs still asks for grants, so it never counts as silent.

## A fix to try

Pack whenever room is short, whether or not the owner lives. The tester's trial of that passed both cases once; it was not checked further.

## Test

Both depend on those times, so they are in `tests/limits/overbooked_pool.py`. They pass while the first host works.
