# Y31: A change that nobody can record gets no answer

Found by an independent tester (a model) of the API.

## How it showed

The pool was down, and the only etcd member had rebooted. A `POST` had no answer in 45 s, nor had a drain behind it.

## Cause

Only the wait for a change's turn had a deadline. The change itself waited for its record, and a drain for that change.

## Fix

The API answers any request with `unavailable` after 28 s, wherever it waits. The change goes on, which that error already allowed.

## Test

`late_request_test.ChangeThatNobodyCanRecord` gets no answer without the fix. The tester's script now passes.

## Cost

A timer for each request.
