# N661: A guest's new thread is bound to one core, without any crash

Found by a test that failed during other work.

## How it showed

After C10's fix, `CoreHandoffTest.AThreadThatIsStartedAfterAFaultHasEveryCore` failed in 2 of about 90 runs, with three copies running side by side on a crowded machine. A new thread had one core.

## Cause

The guest's thread must not run while it is bound, and that rested on the fault thread's being bound to the same core. C10's fix unbound the fault thread.
Linux drives a real-time thread that may move off its core, in favour of one of equal priority that may not. Another guest's fault thread is such a one while it moves to that core.
In a small program with two such threads on two cores, 345 of 40,000 spans of 10 µs ended on another core. With one step more priority for that span, none did.

## Fix

The fault thread rises one step while it has a thread bound. If it finds itself on another core after the binding, it undoes that before it wakes the guest.

A thread of still higher priority can drive it off all the same, as C10 demands. If that one leaves again within microseconds, and the guest starts a thread before the fault thread has run elsewhere, the new thread stays bound.
That was read, and not seen. The same holds for another fault thread if the daemon's limit on real-time priority is 1.

## Test

`CoreHandoffTest.AFaultThreadOutranksOthersWhileItHasAThreadBound` fails without the fix. The test that first showed it then passed over 150 runs, again three at a time.

## Cost

Two more system calls for each fault whose thread is bound. One took 1.8 µs on a crowded machine.

## What failed

Nothing was built and discarded. Binding the fault thread for that span would have brought C10 back for a guest that faults hard.

## Attack

Read only: each way out of `bind` after the rise ends in `release`, which lowers the priority again. Nothing was found beyond what is said above.
