# 499 An outside check of streaming, limits and handover

A review that wrote none of the code tested what is new since [the last check](485-an-outside-check-after-the-work-on-speed.md), beside the ledger, which had gates of its own. [The list](../tests/campaign/promises.md) grew to 132 rows.
All ran as processes on one machine, at a load of 115 to 360, so no time here is a measurement. **No page was wrong, and none was lost or refused beyond what the list allows.**

## The guest

The campaign's guest never streams, since only QEMU's threads do. So the review wrote a stand-in with QEMU's thread names. One thread reads all memory in order, and one frees a quarter and loads it again.
The others store, zero and free within 48 pages of the reader. Every read is compared with the last store. One page in 13 alternates between two contents that have the same fingerprint.
No bug was planted to prove that it would notice one, and nothing counted early wakes or whole batches.

The campaign's hosts, of up to 16 MiB, also have extents too small for a batch that is stored whole. Three runs had hosts of 64 MiB for that reason.

## What broke

P57, that a host holds no more than its published budget, broke in six of seven runs with that guest: a streamed page that is stored to takes a frame even if none is vacant.
A guest of 1 GiB held up to 20.1 MiB beyond its limit, where the manual said 16. The manual now excepts about 32 MiB, and it is a known bug.

## The record

*Drafts* are builds of each change from just before it was committed.

| Build | Campaign runs | Outcome | Swap-disk requests |
|---|---|---|---|
| Drafts with the ledger, and 53450e04 | Five with the stand-in, and with swap rates and growing pool nodes among the faults | Only P57 broke | 1.2 million |
| 53450e04 | Three more | Ended unfinished, to free the machine | |
| c6c1a316 | Two like those | One passed, and in one only P57 broke | 0.5 million |
| c6c1a316 | Three fresh seeds of the campaign as it is | Two passed. The batch's time ran out during 540033 | 0.4 million |

Each of these ran on drafts and again on c6c1a316. The counts are for all builds.

| Change | Attack | Outcome |
|---|---|---|
| Streaming, fingerprints, early waking | The stand-in and swap disks, while hosts and pool nodes are killed and paused | Every page was right |
| Hot-plugged memory, limits that follow | QEMU with up to two DIMMs through 11 migrations and saves, with stores meanwhile and the same faults | The same, and the limits arrived |
| `vm unpage` | 22 times, beside kills, and twice during a migration | The same. It fails, and says why, if the host is down as it begins |
| `host --replace` | 127 times: either daemon killed or paused, a successor that falls behind, and two successors | The same |
| Swap rate | Writes queued for five times `write_timeout_s`, beside a flood and pauses of the pool and etcd. A trim after a hang-up | None refused, none landed late. The rate outlasted a lost disk |
| Write budget | It is spent, beside pauses and kills | None refused |
| Admission | Four guests at once; a newcomer while one is away; restarts with less memory | Only those that fit started, and none was stopped |
| Growing pool nodes | Over 40 times, most with kills as the node starts, and emptied disks afterwards | Nothing lost |

`overload-faults` with 12 hosts and one pool core had nothing wrong, lost or refused at c6c1a316. Its longest wait was 3.4 s, but the machine was the bottleneck: the pool's busiest thread used 3% of a core.

## Wrong guesses

- A throttled write's timeout seemed to start at its arrival. It starts after the wait.
- Guests that stood still for 100 s had no daemon: the script had killed it before its successor looked for it.
- An unpaged guest seemed to keep its userfaultfd. That was `/dev/userfaultfd`.
- An upgrade from 0.1.0, one node at a time, stopped at the first pool node. The changelog says that it must. In the documented order, under running guests and a swap disk, every page was right.

## Each promise

| Verdict | Rows |
|---|---|
| Broken, and open | P57 |
| Held | P118, at a third of its size, and P120 to P128. Also the other rows that say "Any run", among them the brief's four promises |
| Held in a few instances | The rows of `blackout`, `empty-disk`, `old-disk`, `recent-disk`, `disk-returns`, `bad-blocks`, `bad-last-commit`, `huge-pages`, `etcd-emptied` and `second-hypervisor` |
| Only read | P129. Hosts stay within their permits, and `bench intake`, which does not, ends at the first call that fails |
| Not checked | All others, including every scene and P130 to P132 |
