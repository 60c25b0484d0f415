# N1915: A guest that follows the documented steps is refused

Found by an independent tester (a model) of the promises.

## How it showed

A client that was written from `docs/formats.md` sealed its memfds against growing and shrinking, and was refused. Apart from that, the refusal of an unknown hello named version 3, although the daemon speaks version 4.

## Cause

The page left out `F_SEAL_SEAL`. The message had the number as text.

## Fix

The page names all three seals. The message takes the number from the hello's magic.

## Test

None, since only texts have changed. The client of `tests/harness/memory_guest.py` sets those three seals.

## Cost

None.
