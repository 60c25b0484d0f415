# K32: A recovered disk believes a holder of another disk

Found by a reviewer (a model), from reading. The test below is the first to show it.

## How it showed

A hypervisor filled a swap disk, and its host recovered onto an empty disk. Root left one local page on the swap disk, which another user was rightly refused. The host rebooted on a second empty disk, where that user became the holder. The first recovered disk came back, and that user read the page.

## Cause

A recovery records an unknown user. `VmMode` then skips `DiskClients::reserve_for`, and believes the holder in the runtime folder, beside whichever disk that was recorded. This is what was left of [N820](820-n820-a-neighbours-claim-outlives-an-empty-disk.md).

## Open

The fix left to try: note in the runtime folder beside which disk a holder was admitted, and let a recovery copy a holder that it finds there into the journal.

## Test

`ForgottenHolder.test_a_recovered_disk_believes_no_holder_of_another_disk` in `tests/security/forgotten_holder_test.py` is expected to fail. It passes with its trigger left out.
