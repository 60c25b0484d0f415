# X25: One member's damaged database is believed and copied

Found by an independent tester (a model) of etcd's members.

## How it showed

One bit of a key flipped in one member's database. The other two rebooted in turn, and each replaced its good database with that one. etcd then confirmed a host's old disk, which served a stale page.

## Cause

bbolt has no checksums on its data, and nothing else checked it.

## Fix

A member keeps a checksum of its keys, and checks what is newer than that against its log; see [entry 1570](../1570-checking-an-etcd-database.md). It does so at each start, on each copy before it installs it, and periodically while it runs. A running member also compares its keys with the others', and stops if a majority agrees against it. A copy from a quorum is compared in the same way.

Between two checks, the proxy answers a host, a pool node or a command only once a second member holds the same under those keys. For a swap it compares what the swap has left. A silent member is passed over after 100 ms.

A sole member's supervisor keeps a checksum of each revision's key and value in memory. It has them from its checks, and from the swaps that pass its proxy. An answer with any other pair waits for a check, which begins at once. That suffices because etcd finds a key's revision in its own memory, and stops if the database lacks it.

## Test

`damaged_disk_test.OneOfThree` damages a stopped member, a running one, and one whose damage only the others can see. Each of those tests fails on 0.2.0. `EtcdDisk.NoBadBitInTheDatabaseChangesItsKeysUnnoticed` flips a bit of each byte of a database that etcd wrote. The tester's script passes with and without a pool. `Scrub.test_a_database_that_goes_bad_between_two_checks_misleads_no_node` fails without the second member's word. Three tests of `member_scrub_test.SoleMember`, and `Scrub.test_nor_does_it_mislead_a_command`, fail without the rest.

## Cost

See [entry 1570](../1570-checking-an-etcd-database.md) for the figures. Each read of a node costs etcd one more read and a round trip between members, and each swap two. Keys that change meanwhile cost two more. With 200 emulated hosts at four reads a second each, three members took 1.5 cores where 0.2.0's took 1.05, and answered a tenth fewer reads (processes, one run side by side, on a busy machine). A node needs two members' client ports to reach each other, besides their peer ports. If the only two running members differ and neither can fault its own disk, the third waits.

A sole member reads one more key for each swap, and keeps 16 bytes for each value. Its first answer after a start, or after a write by `etcdctl`, waits for a check. None of that was timed. If its log is damaged too, nothing can check a new value that has not passed the proxy. That was believed at first, and is now not served; `SoleMember.test_nor_does_it_mislead_a_node_once_its_log_is_damaged_too` shows it. Such a member refuses its next start anyway, and needs a restore.

## What failed

The first version took a database that was older than its checksum for usable. The test of every byte found a bit that hid all buckets and passed that way. Now only a bad meta page excuses an older database.

The second member was first asked only at the answer's revision. An independent tester (a model) made one member fail a swap by a passing misread. It stayed a revision behind, where its old value was right. Now the other's newest value counts, and if that differs, this member must have it too; see `Scrub.test_nor_does_one_that_has_missed_a_swap_by_a_passing_misread`.

The same tester overloaded etcd with those 200 hosts: beside a paused member, 12 to 69% of reads failed. Only 16 connections between members stayed open, so most confirmations paid for a handshake, and every slow one was sent to the next member too. Now 1,024 stay open, and only a member that confirms nothing is passed over. No read then failed from 4 s after the pause on. That has no test, since it shows only as speed.

For a sole member we weighed, on paper, a watch on all keys, which needs a streaming client and a reread after each break, and a check of the disk before every answer, which takes seconds for a large database. A checksum inside each record would change a released format.

## Open

`etcdctl` speaks gRPC, which is relayed unread, so it can still show a damaged value until the next check. No node or command reads that way.
`member_scrub_test.Scrub.test_a_database_that_goes_bad_between_two_checks_does_not_answer` shows it, as an expected failure. It races with the check. It touches no page. These fixes were weighed on paper:

| Fix | Why not |
|---|---|
| Confirm gRPC answers too | It needs HTTP/2 in the proxy, and a comparison for each kind of call, streams included |
| Refuse gRPC | The runbook needs `etcdctl` to delete a damaged record, and to make room |
| Lock the database in memory | It covers a drive's misread, but not bad memory, and needs a limit on locked memory as large as the database |
| Check the disk at each connection | That takes seconds for a large database, and the damage can still come after it |
