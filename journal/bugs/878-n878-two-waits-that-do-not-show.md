# N878: Two waits do not show in the metrics or in `status`

Found by an independent tester of the operator's tools.

## How it showed

NO_THIRD_RECORD makes a cluster unhealthy, but had no metric and no alert. Only its effects had, once a guest was blocked or refused.
And `status` did not show that pool nodes which have rebooted count for no recovery while another is away ([N901](901-n901-an-absent-node-has-the-last-third-record.md)).

## Cause

Each wait came with a fix, which did not carry it that far.

## Fix

Hosts export `tierswap_lacks_third_record`, on which `TierswapNoThirdRecord` fires. A pool node's status lists the peers that it has yet to hear, and POOL_NODE_DOWN names the nodes that wait for the one that is down.

If the awaited node answers the operator, it is not down. `status` then warns with PEER_UNHEARD, and names both. It does not in the first 30 s after either node's start, when their link may just not be up yet.

## Test

`HealthTest.ANodeThatIsDownNamesThoseThatWaitForIt`, and `PoolWitness.ARecoveryAfterAPowerCutGoesOnOnceTheAbsentNodeIsRetired` for the list. `operator_test` checks that a host exports each metric that an alert uses.
`HealthTest.SoDoesOneThatAnswersOnlyTheOperator` and `HealthOfAPool.ARebootedNodeThatIsCutOffFromOnePeerShowsUntilItHasHeardIt` fail without the warning. The two tests before them fail without the names in POOL_NODE_DOWN, and without the list.

## Cost

Two fields in a pool node's status, and one more code. PEER_UNHEARD has no metric and no alert.

## What failed

The first fix showed the wait only for a node that is down.

## Attack

On real processes, three of four pool nodes rebooted without the fourth, and `status` named all three. It named none when the fourth had returned and was killed again. The alert was only read. Nothing was found.

PEER_UNHEARD was attacked for false alarms, with real processes. It did not show within 40 s of a first start, a reboot of the whole pool, a join, a drain, a lost disk, or a reboot without etcd.
It showed for under a second when a node went on after a pause in which two others had rebooted, and was true then. It is a warning, so the cluster stays healthy. A real cut between two nodes was not tried.
