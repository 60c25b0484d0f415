# N1931: A daemon at its limit on threads aborts at its first large put or its first name

Found by a developer (a model) who made each kind of system call fail in running daemons.

## How it showed

With `clone` failing, a pool node aborted at the first segment that it was sent. A host and a pool node both aborted when another node came back under a name in place of an IP address.

## Cause

A loop starts its workers at its first `offload`, and Asio starts its resolver's thread at the first name. Both throw if they get no thread.

## Fix

The loop's workers may number zero. Their jobs then wait, and the watch for stuck workers starts the missing ones as soon as it can. A lookup without a thread fails like any other, and is repeated.

We did not let the loop do such jobs itself, since they may wait for a drive.

## Test

In `failing_calls_test`: `Shortage.test_of_threads` and `OtherFailure.test_to_start_the_thread_that_looks_up_names`.

## Cost

Until it gets a thread, such a pool node takes no large put. Its log says that it started none.
