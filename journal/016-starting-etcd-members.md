# How an etcd member is started

## The problem

Raft assumes that disks do not forget. We let members 0 and 1 acknowledge a write while member 2 was down, killed both, gave 1 its
earlier disk, and started 1 and 2 with nothing to stop them. They formed a quorum and answered with the old value, three times out of three.

A member with an old or empty disk must therefore leave, and come back as a learner. The hard part is knowing when.

## Options (on paper; only the last was built)

| Option | Trouble |
|---|---|
| Rejoin as a learner at every start | When all members restart together there is nothing to join. Each restart also discards a good copy |
| Rejoin if the others have a quorum, else trust the disk | The case above is exactly one where they have none |
| A supervisor that runs etcd as its child | SIGSTOP of the node's pid would pause only the supervisor |
| Poll etcd for its index, and note that | It lags by the poll, and reading an index from a stopped member's disk still means parsing the log |
| **Become etcd, and leave a minder that follows its log file** | It relies on the log's framing: a length word before each record |

The minder notes the member's identity and the place of its last record in the same witness that other nodes use, every 50 ms and
once more when etcd has gone. It syncs the log first, so that a note never claims more than the disk holds. A disk that matches its
note starts with no other member needed. An empty disk may found a cluster only while a file from `init` says so.

With no note, after a reboot, we at first fell back on the second option. So a reboot, a rollback and no quorum among the others, all at
once, could still lose a write. [Entry 091](091-a-roll-call.md) closes that.

## Measured

Three members on a busy 32-core machine, from restart until `status` was healthy, twice each: 0.19 and 0.21 s after SIGKILL;
1.44 and 1.04 s with an empty disk.

## Wrong guesses

The place in the log is not enough. A rejoined member has a new, short log, so a disk from its former seat looks *ahead*. Hence the identity.

A matching note is not enough either. After all three rebooted, one trusted a disk from its former seat, and noted it. etcd exited as a removed
member, at that start and every later one. So a member now gives the others a second to say that its id is gone, and then rejoins. The times above are from before.

We expected a lone survivor, started with `--alone`, to keep everything in its log, and wrote a test that said so. It failed: the last
write was gone, though that member had acknowledged it. As far as we can tell, etcd keeps only what its log marks as committed, and writes that mark
with the next change. The runbook says so, and the test now asks for what matters: that no VM is forgotten, because its host writes the record again.
