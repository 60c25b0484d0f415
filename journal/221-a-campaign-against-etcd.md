# A campaign against etcd's members

## The problem

The simulator does not run etcd or its supervisor, and the scripted tests covered only three members and one fault at a time. Two faults that stopped a cluster got through
([entry 220](220-catching-up-by-copying-a-disk.md)).

## The choice

We could have modelled etcd in the simulator. But both faults came from things that etcd does and that we did not know, so a model would have shared our mistake.
`tests/audit/etcd_campaign.py` therefore runs real processes. A seed fixes the faults and the pauses between them. It does not fix the scheduling, so a failure prints what was done and each member's log.

Each member has a client that writes new keys through it, and reads through it the last key that anyone had acknowledged. Three kinds of round take turns.

| Round | What it tests |
|---|---|
| Any member is killed, paused, rebooted, rolled back or emptied, or all lose power, at intervals of 0 to 2 s | Faults that land inside another member's recovery. All must heal |
| A minority stays away, while the rest suffer as much as a majority can bear | The rest must heal without it |
| A minority misses writes, others lose those writes, and these two groups come back first | They are a majority, and must not form a quorum |

`make test` plays one round of each kind with three and with five members. `make audit` plays 18 and 12 rounds, with guests under load, and with clients that fill etcd's log.

## Does it find anything?

The first version had only the first two kinds of round, and three clients that picked members at random. They spent most of their time waiting for paused members, and had only
about 200 writes acknowledged in a run. It found the faults of availability, in 4 of 6 seeds with five members. But nothing in it aimed at the loss of a write, so we added the third kind, and planted bugs to try it.

| Planted bug | Seeds of nine rounds that caught it, with three members |
|---|---|
| A rebooted member trusts its disk | 6 of 6 |
| A member without a quorum does not wait to hear from all | 6 of 6 |
| It hears from all, but keeps its own log though another is newer | 1 of 6 |

We suppose that the last shows only if the two members that are behind hold their election before the third has started.

On the build of entry 220, 58 seeds of nine rounds with three members and 36 with five found nothing.

## What it does not do

It cuts no links, and a reboot in it loses no unsynced write. The audit's storms do cut links, but only with three members.
