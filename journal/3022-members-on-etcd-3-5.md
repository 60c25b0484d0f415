# Members on etcd 3.5

## The problem

Debian 13 has only etcd 3.5.16, and a member refused anything but 3.4. The supervisor reads and rewrites etcd's log, checks its database, and reads its answers on the peer port, so a version that merely starts proves little. We compared the sources of 3.4.23 and 3.5.16 for each thing that it relies on.

| Option | Verdict |
|---|---|
| Ship etcd 3.4 in our package | On paper. We would own its security fixes, and need Go to build |
| Tell Debian 13 to use an external etcd | On paper. It gives up the protection against old disks, and a standalone host would have something to operate |
| **Run Debian's** | Chosen |

## What the source says

| The supervisor relies on | In 3.5.16 | Change |
|---|---|---|
| The log's framing, checksums and record types | The same. A snapshot's record has a third field, which `adopt_log` copies unread | None |
| The database's buckets and counters | `meta` also has `term` and `confState`. The server never acts on either | Both are accepted. Without that, every database was "damaged" |
| `consistent_index` is zero until a key is written | **No longer.** Every entry raises it, those that list the members too | A founder is told by its revision, 1. Whether it mattered was a race: the first run of etcd is killed about when its first commit of the database is due |
| The database is never ahead of the log | `shouldWaitWALSync` syncs before an entry is applied. The index moves only under the transaction's lock. Early releases of 3.5 had neither | Anything before 3.5.16, the one that we ran, is refused |
| `etcd_server_is_leader` is cleared on the thread that writes the log | The same | None |
| The refusals "sender not found" and "to field mismatch" | The same words, and our header's version 3.4.0 is accepted | None |
| The list of members, and `--force-new-cluster` | Still from the old store, and the same entries | None |

We considered writing 0 for the applied index into the seal of an empty database, which would have left both founders' checks alone. But `--alone` marks entries as committed up to that index. With less, etcd would reuse indexes that its database has applied, and skip those writes.

## What only running it showed

A member of three never ended after SIGTERM; systemd would have killed it after 90 s, with its client port closed all that time. Its stacks showed `Etcd.Close` waiting for a channel that 3.4 closed once it began to serve, and that 3.5 closes when serving ends. That waits for each connection whose protocol is not known yet. Our proxy opened one for every caller, and the supervisor answers some callers by itself.

| | Time to stop (processes, noisy machine) |
|---|---|
| The proxy connects at the handshake | Over 120 s, in 3 tests of 3 |
| It connects with the first bytes for etcd | 0.2 s, for each of 3 members |

The campaign had passed before this was mended, since it only ever sends SIGKILL.

**A sole member failed a swap that should have succeeded,** once its database was damaged (4 runs of 4). The supervisor confirms a failed swap by reading the key. In 3.5 the swap compares with the database, while reads use a cached copy of the last writes, which outlives their commit. So the read found the good value, and vouched for a verdict that came from the bad one. Members now turn `experimental-txn-mode-write-with-shared-buffer` off, which makes both use the same view. Each write then copies that buffer, as every read did in 3.4; we did not measure that.

**Members of the two versions could not confirm each other's answers.** Debian's 3.5 writes its JSON with a space after each comma, and answers were compared as text. With one member of each and the third away, as in the middle of an upgrade, `vm rm` failed for the test's whole 120 s. We noticed the spaces in the failure above; the campaign could not, since its connections are relayed unchecked. The spaces are now removed from every answer that is compared.

## The upgrade

Members of both versions work together, and copy each other's disks: etcd keeps to 3.4's behaviour until all have 3.5. After that it refuses 3.4. Release 0.3.0 would take a database that 3.5 has written for damaged, so tierswap must be upgraded on all members first.

`tests/debian/etcd_upgrade.py` upgrades a sole member and three, and plays the campaign with one, two and three members upgraded. Only `make test-debian` runs 3.5. Nothing in `make test` on Debian 12 shows that it is accepted.

With all three mended, every module of `tests/etcd` passes on 3.5.16, but for `member_upgrade_test`, which starts earlier releases that cannot run it. So do five more seeds of the campaign: two with three members, two with five, and one with a full log (processes, noisy machine).
