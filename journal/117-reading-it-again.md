# Reading it again

## The problem

Some 5,600 lines came in at once, most of them into files that were already there. Each addition was small, and several classes ended up with two jobs.

## What was parted

| Was | Lines | Is now |
|---|---|---|
| `Uploader` | 230 | `PoolRoom` judges the pool's room, and `Uploader` only uploads. The mover had been asking an uploader how full the pool was |
| `Compactor` | 209 | `SourceChooser` chooses, as `VictimChooser` does for the cleaner. Both movers carry one `Haul` |
| `Evictor` | 250 | `Pace` says how many victims to choose, and `Evictor` takes them through their states |
| `etcd_member.cc` | 179 | `etcd_start` decides how to start, and `etcd_minder` is the child that stays |

The test that nothing else changed was the simulator's fingerprint of seeds 1 to 50, which was the same before and after. It does not cover the etcd member, whose own tests were run.

Following CONTRIBUTING.md with a copy of the naive policy worked. But six messages and help texts each spelt out the policies, and would not have named a third. They now ask the one list.

## What was left

- **One mover for cleaning and compaction.** They share their cargo and `ship()`. The rest differs: one mends a record from DRAM or gives it up, and the other asks a second node and never does.
- **One TLS context for all callers.** The client of etcd sets up its own. The common one insists on TLS 1.3 and offers only our protocol, which somebody else's etcd need not take.
- **One throttle for evictions.** `Pace` has three: headroom, window and backlog. Merging them would change behaviour, and needs storms to judge it. It was not tried.

## A wrong guess

We expected copies and dead code. A search for identifiers that are declared and never used found none, and one for six identical lines found only the two overrides of `Journaled`.
