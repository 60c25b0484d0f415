# L7: A node is retired while its partner has just gone silent

## How it showed

pool/0 lost power just as `pool rm 1 --force` began. The command succeeded, and what those two nodes shared was lost.

## Cause

The command believed the node's `single_copy_bytes`. That was from before the node had noticed the silence, and seconds old when the command acted.

## Fix

A pool node's status names its partners, each with the run of the daemon that held the other copy. As its last step the command asks the node again, and then each partner. All must answer in that same run, and none may have left. The retirement follows at once, and is tried only once.

A partner that fails after it has answered is a second lost disk, as it would be just after the command.

## Test

`RunningNodes.OneWhosePartnerHasJustFallenSilentIsRefused`, which fails without the fix. The review's script `pool_rm_after_partner_fails` no longer sees the bug.

## Cost

Two more rounds of calls in the command, and two more fields in a pool node's status.

## What failed

Nothing.

## Attack

Not attacked yet.
