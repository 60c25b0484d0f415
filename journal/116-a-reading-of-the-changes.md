# What a reading of the changes found

Everything since 5668b33 was read by someone who wrote none of it. Each finding has a test that fails without its remedy.

| Finding | Remedy |
|---|---|
| A start rewrites the last commit's data. If a piece was one sector long and could not be read for a moment, **zeros were written over an acknowledged record** | What could not be read is not rewritten, if the commit is known to have been synced |
| One unreadable sector in each of two frames kept a node from starting, though parity mends both: they were counted over the whole extent | Only those that may lie in the frame after the last good one count |
| A pause just after a failed attempt counted towards a hold, so a write was refused with room in reach | A `Blockage` looks at the clock four times a second, and starts again after a gap of a second |
| While the log could not be read, a write that needed room was neither saved nor refused | Such a cleaning is a setback |
| A disk record that no swap matches, as after an edit by hand, was tried without pause or end: 3,343 calls in 10 s | Two retries |
| A host chose how long to wait for new pool nodes before its pool had filled, and refused writes beside an empty one (seed 3435 of the day) | It looks at its room every second |

For the pause we also weighed asking for a second failed attempt (on paper). The pause itself makes one time out, so that proves nothing.

## Sanitizers, on the real daemons

`smoke.toml` and `chaos.toml` ran with both kinds of guest, under the address and undefined-behaviour sanitizers and under the thread sanitizer. No page was wrong or lost,
and no daemon drew a report. The benchmark's memory guest drew one: the thread that stops it writes its tally. The guest is blocked in a fault then, which the sanitizer cannot see.

## Not found

The three faults in the allocator of [100](100-a-silent-end.md) did not come back, nor did the tests of the commands draw a report under the address sanitizer. In the second of the three,
libraries lay where Linux puts them when the stack has no limit, which nothing here asks for. So somebody was probably chasing that crash by hand. That is a guess.

## Left as it is

- Two unreadable sectors within 32 KiB after the log's end still keep a node from starting, even if no frame lies there.
- After a reboot, a last commit with one unreadable sector passes for torn. That is the stated limit for the last tenth of a second.
- Records packed with zstd did not raise the disk format's number, since no release has been made. An earlier build stops at the first that it reads.
