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

Not attacked yet.
