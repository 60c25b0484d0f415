# K32: A recovered disk believes a holder of another disk

Found by a reviewer (a model), from reading. The test below is the first to show it.

## How it showed

A hypervisor filled a swap disk, and its host recovered onto an empty disk. Root left one local page on the swap disk, which another user was rightly refused. The host rebooted on a second empty disk, where that user became the holder. The first recovered disk came back, and that user read the page.

## Cause

A recovery records an unknown user. `VmMode` then skips `DiskClients::reserve_for`, and believes the holder in the runtime folder, beside whichever disk that was recorded. This is what was left of [N820](820-n820-a-neighbours-claim-outlives-an-empty-disk.md).

## Fix

The runtime folder is asked only until a client connects. That client journals the folder's holder, or root if it names none. So no page reaches the host's disk, by a write or a promotion, while its user is unknown.

A start that forgets a holder now also rewrites the folder's list. Before, a later recovery could have believed that holder again. That was read, and not run.

## Test

`ForgottenHolder.test_a_recovered_disk_believes_no_holder_of_another_disk` in `tests/security/forgotten_holder_test.py` failed before the fix.

## Cost

None. A disk that 0.2.0 recovered is protected from its first client after the upgrade on.
