# K20: A rebooted quorum of etcd waits for the absent member

Known since release 0.1.0.

## How it showed

Two members of three reboot, and the third stays away. They log that they wait for it, and answer nobody.

## Cause

After a reboot a member cannot tell whether its disk is old. The absent one may have the only copy of an acknowledged write.

## Fix

Open. The two members cannot tell these histories apart, because their disks are the same in both:

1. All three have entry N, and the power fails.
2. The absent member and one other go on to acknowledge N+1. The power fails, and that other comes back on its disk of before.

The test below stages the first, and `NoEvidence.test_nor_when_all_have_rebooted` the second. Going on loses an acknowledged write there, of which a machine still has a copy.

## What failed

All of these only on paper.

| Idea | Why not |
|---|---|
| Go on after a timeout, as a restore | No page would be stale. But it discards writes that may survive, such as a revoked key or a retired node, whenever the third machine is merely slow to boot. And after a general power cut each host would then need an order, in place of one `--trust-disk` for each member |
| Keep the rollback marker on the drive | It goes back with the drive |
| Acknowledge a write only once all three have it | One slow member would delay every write. And once one is down, the note that the others go on without it is itself a write on only two, which an old disk forgets |
| Ask the nodes for the highest revision that they have seen | Each would have to sync that before it acts on any answer. Any host may be the only one that saw the last write, so the wait for one member becomes a wait for every host. An operator's command leaves no such record at all |
| Have pool nodes witness each write before it is answered | It could be safe, but they then are further voters. etcd stands in for the pool when that is down, so it must not need the pool |

## Test

`absent_member_test.AbsentMember` is expected to fail. On processes it failed in each of three runs, and passed when the third member returned.
