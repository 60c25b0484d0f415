# N615: A host keeps a pool node committing without pause

Found by the simulator's random seeds.

## How it showed

In a seed of the review's `mixed_faults.patch`, an idle pool node wrote 680 MB in a minute. It had lost its disk, and a restored etcd had forgotten that another node was retired.

## Cause

Each of its answers named the retired node as a member. The host took that for news of the membership, and on such news asks every node that is catching up again at once. Each question costs a commit.

## Fix

A member that the host knows to have left is no news.

## Test

`ForgottenRetirement.AHostDoesNotKeepTheNodeThatForgotItCommitting` counts 27,081 commits in 5 s without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Read only: a member that the host knows to have left is still not linked again, and any other that it lacks is still news. Nothing was found.
