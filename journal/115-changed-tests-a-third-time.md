# Changed fault tests, judged a third time

This covers every change since 5668b33 to a test that existed then, judged by someone who wrote none of them. Four were looser than they had to be, and are strict again.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 8e7e89b, a lost page | Yes: page 0 may be resident, and is then rightly read | Yes. It names a page seen to be absent, and still asks for the stop, the message and no zeros |
| 63571dc, `parts_test` | Yes: its cut went by the clock alone | Yes. No assertion changed, and the guests now surely run at the cut |
| 29a7c1b, `broken_link` | For one of its three cuts: a host without both copies of a page may wait | **No.** The waiver held for the cuts between pool nodes too. It no longer does (a3a9f98), and the scenario passes. Its pool grew by half, and its data by more |
| af4c294, a node that stops on an unreadable disk | The stop is new, and so is the fault | **No.** One spell of failed reads excused such a stop for the rest of the run. Now reads must have failed in that very start (a3a9f98) |
| a489c6b, storms that restore etcd | No | **No.** They lose no disk, and took the place of storms that do. They are now played besides (8bdf0e9) |
| a489c6b, two shards | No | Yes. Half of the plans with two hosts now have two shards instead, which compete for the pool just as hosts do |
| d9f9365, an etcd that goes only backwards | In part: a node that meets a higher incarnation must stop | **No.** It dropped the fault, though an operator can restore an old backup and then a newer one. The fault is back. It excuses one stop of each node, and no loss. Late changes rightly end with a restore |
| bf1c0f6, the excuse for two lost pool disks | It was removed | Stricter |
| 584a261, `FencesComeBackFromTheRegistry` | Yes: a number that was only issued must fence nobody | Yes. An owner is now marked before it fences, and a script checks the other case |
| 063d944, the planted double grant | Its line had changed | Yes, it is the same bug |
| `reservation_test`, a drain | It calls the storm's own order | Yes |
| 7b6a058, `copied_disk` | Yes: a copy elsewhere would not share the original's sockets | Yes. No expectation changed |
| The audit's checker | An unanswered write now ends at its host's next boot | Stricter. "Nothing was ever read" is waived only for a history without disks |
| The audit's `populate`, and moved scenarios | Memory guests were added; the moves change no step | Stricter |
| `vigil_test`, `health_test`, `sim_storm_test`, the fakes of a swap space | They follow their interfaces; the storm gained a bound | Yes |

The four stricter versions were in turn checked by someone else. Three only narrow an excuse or add a storm. The fourth adds a fault and excuses one stop for it, with every check of data as before.

With the simulator strict again, one of seeds 1 to 4,000 failed. The fault was the system's, and had nothing to do with the excuses: see [116](116-a-reading-of-the-changes.md).

With that mended and the abandoned futures back, seeds 1 to 8,000 passed; 784 of them returned to such a future. The planted double grant is caught by seed 24.
