# K83: Two checks of the campaign fail now and then

Found by an earlier run of the campaign.

## How it showed

In `puts-without-permits`, seven puts were refused. In `lease-ends`, `status` did not show NO_LEASE after a pause.

## Cause

The scene paused a pool node for 0.7 s. Its partner sends a heartbeat every 0.5 s, and gives it up after 0.4 s. Puts are then rightly refused.

`lease-ends` is right, and shows [K52](1352-k52-no-lease-shows-only-while-a-client-waits.md).

## Fix

The scene hangs that node's disk instead, so it answers heartbeats while the puts pile up. Its demands are unchanged. As before, 32 of the 48 puts are under way, and the fence refuses the other 16.

## Test

The scene itself.
