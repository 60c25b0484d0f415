# N2064: The scrub misses an unreadable end of the log

Found by a seed of the simulator.

## How it showed

On an idle host, both copies of the block after the last commit became unreadable. Reloads were refused with the advice to wait for the scrub, and were still refused after it.

## Cause

A start must read the frame after the last commit, to know that it is the last. The scrub stopped before that frame.

## Fix

The scrub reads it too, and writes the log anew if either copy fails.

## Test

`IdleLog.AnUnreadableEndIsMended`.

## Cost

Two sector reads a minute.
