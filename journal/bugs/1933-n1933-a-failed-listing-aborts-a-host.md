# N1933: An error in the middle of a folder's listing aborts a host

Found by a developer (a model) who read each call that can throw.

## How it showed

With one `getdents64` failing, a host's start ended in an uncaught exception. A running host lists its socket folder in the same way, but we did not see that fail.

## Cause

A `directory_iterator` that is made with an error code still throws as it advances. And where the first read failed, the checks for guests in a former socket folder
and for earlier rollback markers took the folder for empty.

## Fix

All six places use `list_folder`, which returns an error. A start that cannot make those two checks refuses, and names the folder. A mere cleaning is skipped.

## Test

`failing_calls_test.OtherFailure.test_to_list_a_folder_lets_a_host_start_or_say_why_not`.

Once, the ordinary start at the end of that test died without a line in its log, as after a SIGKILL. We found no cause, and it did not repeat in 359 further rounds.

## Cost

A host whose former socket folder exists but cannot be read does not start until it can.
