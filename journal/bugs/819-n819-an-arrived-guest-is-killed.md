# N819: A guest that has arrived paused is killed for a later loss

Found by an independent tester of the clients and connectors.

## How it showed

A target of `tierswap run` had `-S` and the capability `late-block-activate`. Long after its migration had completed and the source had ended, its host lost its disk. The guest was killed, although it had no page swapped out (P5, P55).

## Cause

The check of [N954](954-n954-a-migration-onto-a-lost-disk.md) goes on while that capability is on, since libvirt turns it off as it accepts the guest. Without libvirt nobody does.

## Fix

Only the check that `tierswap-qemu` starts waits for that. Under `tierswap run` the last check is the one before the target first answers that its migration has completed, as it already was without the capability.

## Test

`migration_test.CheckOfATarget.test_it_is_over_once_a_paused_guest_has_arrived` fails without the fix. The tester's script, with its control, passed in eleven runs of twelve. The log of the other was not kept, so its cause is unknown. That script lets the target lend memory, and the test does not.

## Cost

None.

## What failed

Nothing.

## Attack

The script's one failure did not come again in 36 runs, each with its control, and the test passed 98 times of 98. The machine was overloaded, and in 12 and 18 of those runs six clusters shared two cores. Lending is an unlikely cause: the script's target lent nothing in 36 s. The script also differs in that it moves a running guest, whose stores QEMU 7.2's emulation can lose even without paging. The test pauses its guest first. The cause remains unknown.

By reading, the fix has no gap: QEMU is stopped for the last check before it can answer that the migration has completed, and no check follows that one.
