# N2540: A sole etcd member waits 100 ms before each answer

Found by CI, where `FleetParts` failed: "was ready 8.4 s after the start". No release had it.

## How it showed

The test gave three emulated hosts 40 s to add 30 VMs each. They had needed 5 to 16 s in 0.3.0, and now needed about 50, at any load. `bench fleet` on one machine, which has three members, was ready in 5 s.

## Wrong guesses

That the compilers beside the test had starved it, as they had other tests. Starting the parts on a cue made the test pass, in 92 s, and would have hidden the bug. The generators slept in `epoll_wait`, though, and `strace` showed every answer of etcd 100 ms after its request.

## Cause

The fix of [X25](1025-x25-a-damaged-etcd-database-spreads.md) lets a sole member confirm an answer from checksums in its memory. That needs no suspension, so the task had finished, and sent its notice, before `AnswerCheck::check` began to wait for it. The wait then ran to its end, which is the delay after which another member is asked.

## Fix

It waits only while the answer is unconfirmed and somebody is still being asked.

| `vm add` with one member: the median of 15, in three runs on processes | ms |
|---|---|
| 0.3.0 | 36, 43, 39 |
| Before | 340, 343, 355 |
| After | 46, 44, 40 |

## Test

None: it shows only as a time, and no test asserts one.
