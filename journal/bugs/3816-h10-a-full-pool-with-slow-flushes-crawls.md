# H10: A full pool with slow flushes takes few writes

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

In a full pool whose flushes take 170 ms, writes fell from 550 a second to under 65, and some waited for 10 to 30 s.

The cause is not traced. The tester suspects the hard deadline of `make_gaps_final` in `host/mover/refiller.cc`.

## A fix to try

None yet. Reproduce it first, in the simulator if it shows there.

## Test

None: the tester left no script, and nobody has repeated it.
