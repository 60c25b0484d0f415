# H3: A start that is given up fails the next, and a slow one loses its VM

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

A domain is destroyed while its start waits for etcd, and is started again. That fails with "a VM named web@0 already exists". The daemon still serves the dead launcher. `TransientVms::try_admit()` looks for an earlier VM before it queues, and takes the later conflict as final.

QEMU opens its disks and sockets before it maps its RAM, and only then locks its VM. If that takes over 60 s, `remove_abandoned()` removes the VM although the launcher lives, and the start fails.

## A fix to try

Drop a dead launcher's request, or look again after a conflict. Keep a VM for as long as its launcher lives.

## Test

`WaitingStart.test_one_that_is_given_up_does_not_fail_the_next` passes without the first start. The slow start takes over a minute, so it is in `tests/limits/starts.py`. It passes with a wait of 5 s.
