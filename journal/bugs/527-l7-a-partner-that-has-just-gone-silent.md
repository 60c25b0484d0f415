# L7: A node is retired while its partner has just gone silent

Found by the outside review.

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

Two breaks were shown in the simulator, and mended.

- A partner whose disk had failed still answered the command, in the same run. Until the node's next heartbeat it was retired with the only readable copies. A partner must now also say that it is caught up, which one with a failed, old or unconfirmed disk does not. `RunningNodes.OneWhosePartnersDiskHasJustFailedIsRefused` fails without that. A partner that is catching up takes the same path, but was not run.
- A node that had rebooted and waited for etcd answered with an error, so it counted as dead. `--force` retired it while its partner was down. It is now refused until it has started or is stopped. `RunningNodes.OneThatIsStartingIsNotTakenForDead` fails without that.

Read: a node whose own disk has failed still reports its partners, and is checked like any other. The command does not have the partners read their copies, so damage that no scrub has found yet goes unseen; a drain does. A node that is still replaying its journal does not listen, and counts as dead.
