# N945: Retirements and etcd's members do not refuse an older release

Found by an independent tester of the operator's tools.

## How it showed

With real processes, and a cluster of b3085a4. `host rm --force` of this build retired a running host that had a guest, and deleted its VMs. `pool rm --force` retired a running node without looking for only copies.
This build's members rewrote the older members' disks, and never had a quorum again. That breaks P70 and P88.

## Cause

Both commands took a node that turned them away for its protocol for a silent one. A member never looked at how the members on its disk are addressed.

## Fix

Both commands refuse to retire such a node, and say why. A member whose disk lists the members with the addresses of the older release stops with a message, and changes nothing.

## Test

`upgrade_test.UnknownVersions.test_such_a_node_is_not_taken_for_dead` and `etcd_member_test.OlderRelease` fail without the fix. The tester's scenes pass.

## Cost

Whoever holds a node's address can hold up that node's retirement, with no key, by turning callers away in this way. Stop that machine or cut it off. No other node's retirement is held up.

## What failed

Nothing.

## Attack

With real processes, members whose logs were full of values that look like the older release's list of members restarted 20 times, with snapshots and without their first log file. None was refused.
The two commands were only read, and their test was run. Nothing was found. No cluster of the older release was run again.
