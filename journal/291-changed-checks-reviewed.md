# Changed checks, reviewed again

## The problem

The new pager, the sharing of memory and the new storage layout changed many tests. As in [the last such review](217-relaxed-checks-reviewed.md), someone who had not written them asked of each change:
is the check as strict as before, or was the old one wrong? The same reader compared [the promises](../docs/promises.md) with those of a895e45, to which no exception was to be added.

## Checks

| Change | Verdict |
|---|---|
| 39f8479: the tests of the free window and of replayed events are gone, and so is the order of offloaded work | Right. Those mechanisms are gone. A free that a dying daemon had read, and an unmapping across a restart, are still tested |
| 39f8479: heat may fault 8% as often as naive on a run, not 2%, and three bounds on traces rose | Right. The lower figures needed accessed bits that no real guest had. Without them the old code faulted 2,133, 1,669 and 4,377 times a second on `redis`, `compile` and `clang`; the bounds became 1,450, 1,200 and 2,800 |
| 39f8479: the audit frees and then hammers from Python, not within one C function | Right, though the gap between the two is wider. The race that it aimed at ended with the free window: a free now returns only when it is complete |
| d8f0fd5: the audit and three tests turn sharing off | Right for their assertions, but **the default had no test under faults.** The simulator now draws it, and `guest_limits_test` kills a daemon that shares. The audit still runs without it |
| f8c0a18: `bench` lets a guest exceed its `resident` by what the DRAM tier lends | Right. It is the benchmark's stated rule, and the host gets no more in all |
| 725bcc5, 22f67d4, 49d0da9, a6694b5 | Nothing was loosened. a6694b5 adds two assertions |
| e6d319f: RAM in a memfd is no longer expected to be refused | Right. It is now paged, and tested |
| 834f2f7: only one domain's XML was checked against libvirt's schema | **Too wide,** and restored by c21d226 |
| ece885d, 3fb64b1: a frame has no `repeated` flag, and only proved damage advises emptying a folder | Right. The second is stricter |
| bc5d960: a test spoils a journal block only from one frame on | **A case was lost.** The whole block is spoiled too again (a173514), and the system passes |
| Scripted bad sectors avoid a sector that two records share | Right. With the old aim, only a neighbour with bytes in that sector was lost, which the promises allow |
| The simulator no longer draws two shards on one host | Right. A host has one |
| `evaluate` is judged by counts, not by a stall that it no longer prints | Right. A quarter of the faults is stricter than half of the stall |
| Three tests wait for a guest to be reported as cut off, not for health; the audit's "healthy" ignores blocked guests | Right. They ask of the nodes what they asked before |
| The test of a swap disk's migration is replaced | Stricter |
| The audit demands a refusal across another cut, and a hammered guest has twice the memory | Right. Both were a scenario's proof that it reaches its case, and both proofs remain |
| The simulator accepts a page that is taken back from the pool unread | **Too wide** at first: it did so at any time with two hosts. It now does only while the pool is short, or just after a fault (0696ffa) |
| 7d54d17: the Spin model no longer recovers a host that started on a copy of its disk and never served | **A case was lost.** The old expectation was wrong, since either disk's contents are right there, but the path was removed instead. [The models' page](../lab/spec/README.md) says so |
| The audit no longer counts a retired pool node as having come back | Right. Its record of faults was wrong |
| The pager's unit tests wait until a page is out (ed8c9ff) | Right, by another reader, since the reviewer wrote it |

Three later changes were reviewed only after they had been committed, or lack the verdict in their message.

| Change | Verdict |
|---|---|
| The simulator accepts a page that is taken back from the pool (a1ae4ca) | It was too wide, and was accepted once 0696ffa had narrowed it |
| Two planted bugs must fail a named test, in place of any seed (b99aa04) | Right. It shows that random seeds seldom reach those two rules |
| The test of data races waits for progress in twelve steps (38e0b8d) | As strict. It makes as many accesses, and a stall still fails it. The old form asserted a speed |

## Promises

| New sentence | Verdict |
|---|---|
| A broken-into hypervisor can reach other VMs' sockets, and have VMs admitted | **It was already so.** A hypervisor had to run as the daemon's user, which owns every socket, the host's key and its secret. It may now run as another user, and can then do less |
| An operator can lift a swap disk's migration blocker | **An exception, and the system is mended.** A guest could then arrive without its disk, and read zeros. The target now does not resume it until the whole disk has been copied |
| Nothing is refused while every NVM file would be 85% full | It puts a figure on "space remains", where the simulator had drawn that line all along |
| A retired host that is cut off goes on serving | Not new: a895e45 has the same words |
| A page is an error while a torn write to it cannot be read | Narrower than before, when the page stayed lost |
| A rebooted pool node takes writes as soon as it reaches etcd | **It was already so, but the old words promised more.** They said that it serves at once, while in fact it served nothing without etcd. It now serves reads. So while etcd is down, a rebooted node is no room for swap-outs; [journal 206](206-reads-before-the-disk-is-checked.md) says why |
