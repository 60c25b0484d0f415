# N1932: The host daemon divides by zero if it cannot learn its cores

Found by a developer (a model) who made each kind of system call fail in running daemons.

## How it showed

With `sched_getaffinity` failing, the host daemon died of SIGFPE under an NBD client's load. The call fails by itself on a machine with more than 1,024 possible processors.

## Cause

`idle_time` ignored the failure, and divided by the size of an empty set.

## Fix

It then reports no idle time, so the daemon does not poll for requests.

## Test

`failing_calls_test.OtherFailure.test_of_the_question_which_cores_it_may_use`.

## Cost

None.
