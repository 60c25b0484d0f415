# N947: A full etcd is called healthy, and the runbook has no remedy

Found by an independent tester of the promises.

## How it showed

With real processes, and etcd's limit lowered from 2 GiB to 16 MB. While no majority of the pool was up, writes to swap disks went through etcd and filled it. Its alarm outlasted the outage: `vm add` failed and a rebooted host waited, but `status` showed etcd as up.
The real limit would take about 1,750 such commits a second, over all hosts, for up to ten minutes. The tester reached 150.

## Cause

A full etcd takes no writes until somebody clears its alarm, but it answers reads. `status` only read.

## Fix

With the operator's key, `status` also asks each member for its alarms, and reports a full one under ETCD_DOWN. The runbook has the commands that make room and clear the alarm.

Each member's supervisor also looks for the alarm once a second. It then drops old values and rewrites its database, and ends the alarm once that takes under half of etcd's limit. A database that is mostly current values, or an external etcd, still needs the runbook.

## Test

`etcd_member_test.Full.test_status_says_so_and_the_runbook_mends_it` fills three members with a limit of 4 MiB, and runs the runbook's own lines. It fails without the fix. `test_it_clears_its_alarm_by_itself` failed before the supervisor did so.

## Cost

One more request to each member in `status`. With a host's key or the scheduler's it is not made, since the members would refuse it. A member answers nobody while it rewrites its database. That copies only current values, and was not timed at 2 GiB.

## What failed

The first supervisor rewrote its database only if etcd said that under half of it was in use. In two runs of three it never ended the alarm. The second waited for its own database to halve. An independent tester (a model) showed that members with small ones then never end a dead member's alarm; see `space_alarm_test`.

## Attack

The change was read, and the test of `status` and the remedy was run again. Nothing was found. The remedy was not run on an etcd of 2 GiB, nor on an external one.
