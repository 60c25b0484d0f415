# Slow is not full

## The problem

On a machine with too few cores, `storm.toml` refused 62 swap-outs with memory guests and 4,656 with NBD guests, while the pool had room. A write's hold
began when it arrived, so 10 s in a moving queue counted the same as 10 s before a full pool. Reading the code showed two more ways to the same refusal: a daemon
that is paused for longer than the hold, and a page that is demoted while its overwrite waits, which then had no time left to get out of the catalog.

| Option | Verdict |
|---|---|
| A longer hold (on paper) | Moves the limit, and delays the refusals that are due |
| Refuse only if the pool is full or away at the deadline (on paper) | Under overload nodes seem away for a moment, again and again |
| Start the hold again whenever the queue moves (on paper) | Mends the storm, but not the pause |
| **The hold runs from an attempt that failed, and any progress stops it** | Needs evidence that room is lacking, so time alone refuses nothing |

The cleaner reports a setback when it needs room and the pool is full or away, or an upload fails. Progress is a demotion, or a new extent for fresh
records. The catalog keeps a `Blockage` of its own in the same way.

Waits may now be long, so a writer that is woken in vain keeps its place. Before, it went to the back of its VM's line. And one that was cancelled
just after its call took the call with it, which left the others to their deadline; it now passes the call on.

## A wrong guess

At first "the cleaner finds no victim" was a setback. The test of a pause failed: a burst fills the log before any extent is closed, and a pause just then made
that moment last 15 s.

## The price

A pool node that answers pings, but whose disk hangs, is noticed only when an upload times out. A refusal then comes later than `hold_s`, by up to 30 s.
`ShardTest` has the slow mover, the pause, and a refusal that is due and comes on time.
