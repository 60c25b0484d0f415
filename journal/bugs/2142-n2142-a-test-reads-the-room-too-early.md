# N2142: A test reads a host's room before its cluster has settled

Found by the test suite.

## How it showed

`api_test.Scheduler` was refused a VM of exactly `room_bytes`, in 2 of 61 runs on a busy machine.

## Cause

Both had read a figure 40 KiB above the usual one. It is inferred to date from before the start of the cluster had taken its few blocks of the pool. The API allows it to be ten seconds old.

## Fix

The test waits that long first. The high figure then showed in none of 96 runs, and none was refused. The product is unchanged.

## Test

That one.

## Cost

None.
