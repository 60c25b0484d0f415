# N947: A full etcd is called healthy, and the runbook has no remedy

Found by an independent tester of the promises.

## How it showed

With real processes, and etcd's limit lowered from 2 GiB to 16 MB. While no majority of the pool was up, writes to swap disks went through etcd and filled it. Its alarm outlasted the outage: `vm add` failed and a rebooted host waited, but `status` showed etcd as up.
The real limit would take about 1,750 such commits a second, over all hosts, for up to ten minutes. The tester reached 150.

## Cause

A full etcd takes no writes until somebody clears its alarm, but it answers reads. `status` only read.

## Fix

With the operator's key, `status` also asks each member for its alarms, and reports a full one under ETCD_DOWN. The runbook has the commands that make room and clear the alarm.

This is a fix in part: etcd can still fill, and then needs an operator, against P24.

## Test

`etcd_member_test.Full.test_status_says_so_and_the_runbook_mends_it` fills three members with a limit of 4 MiB, and runs the runbook's own lines. It fails without the fix. `test_it_clears_its_alarm_by_itself` is expected to fail.

## Cost

One more request to each member in `status`. With a host's key or the scheduler's it is not made, since the members would refuse it.

## What failed

On paper: a supervisor that clears the alarm. It would have to rewrite each member's database first, during which that member answers nobody, and a load that goes on would start that again and again. That could not be tested at the real size, so it was left out.

## Attack

The change was read, and the test of `status` and the remedy was run again. Nothing was found. The remedy was not run on an etcd of 2 GiB, nor on an external one.
