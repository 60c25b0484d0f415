# When rebooted etcd members may vote

## The problem

A reboot takes away the note that shows an old disk ([entry 016](016-starting-etcd-members.md)). A member with no note and no quorum
to rejoin trusted its disk. We let members 0 and 1 acknowledge a write, gave 1 its earlier disk and a reboot, and started it with the lagging member 2.
They answered with the old value, and did so too when all three had rebooted (`NoEvidence` in `tests/etcd_member_test.py`).

Yet after a power cut every member is in just this position, and the cluster must come back by itself.

## Options (on paper; only the last was built)

| Option | Trouble |
|---|---|
| Always wait for an operator | Every power cut, and `up` after a reboot, would need one |
| Start once all others are present | The two that are behind may still elect one of themselves |
| The newest log founds a new cluster, and the rest join it | etcd then drops what its log does not mark as committed, which lost a write in entry 016 |
| Only the newest log starts | One member is no quorum |
| Start all, and let only the newest stand for election | etcd has no such setting, and a lagging member may be running already |
| **Hear from all, and start exactly a majority: those that run already, then the newest logs** | One member that is away holds up the rest |

An election then needs every member that has started, and the newest log is among them. The others rejoin as learners. The argument stands in
`daemon/etcd_roll_call.h`. A waiting member answers on its own peer port, where a running etcd answers the same question, so there is no new port or setting.

The price is that two rebooted members wait for the third. They cannot know that they are not the pair above. `--trust-disk` is the operator's way out.

## Measured

`up` on an existing folder, with the runtime folders removed as by a reboot; seconds until ready, four times each, on a busy 32-core machine.

| | |
|---|---|
| Before: trust the disk | 1.0, 1.7, 1.5, 0.7 |
| Exactly a majority | 12.6, 12.6, 11.2, 12.5 |
| **And any member whose log is as new as all others** | 3.7, 9.0, 4.5, 3.3 |

With exactly a majority, the third member threw away a perfect disk each time. Logs are usually level, and a member that has the newest can mislead nobody.

## What remains

A learner runs but makes no quorum, so counting it would leave the others waiting for ever. Each running member is asked whether it votes, and is believed after 1.5 s,
since one that is replaying its log gives an old answer. On paper, a power cut within moments of a promotion can still leave members
that disagree about it. Then either they wait, and need `--trust-disk`, or one member too many starts, which matters only if a disk went back as well.
