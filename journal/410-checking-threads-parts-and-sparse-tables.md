# Checking disks on their own threads, catalogs in parts and sparse tables

## The problem

Several changes since [the last check](310-checking-reuse-faults-and-sharing.md) touch what the promises rest on, and only their authors had read them. Page tables are sparse, read from other threads and rebuilt by several workers.
A restarted pager takes the present pages from memory that the guest can write. Swap disks are served on threads of their own, and catalogs travel in parts. Outdated copies are dropped by generation, and a lower budget waits to be in force.

Someone who had written none of the system listed the promises from the requirements and the documents, read those changes, and checked what clients got back while machines failed.

## The promises, and how each was checked

The five machines ran two hosts, four pool nodes and three etcd members, with files of 32 MiB. Each host had three swap disks with up to four connections, and four memory guests of four threads that borrowed from each other.

| Promise | Check |
|---|---|
| What is acknowledged is durable, and is not lost while a copy survives | A read of every page of every disk begins after each loss of its host's power, and another ends the run. An error is accepted only after the loss of that host's disk, or of two pool disks before repair |
| A page leaves local NVM only for two pool nodes | An idle VM's pool pages must all come back after its host loses its disk, also together with a pool disk |
| A read returns the last acknowledged contents, also during moves; a freed page reads as zeros | Every sector and every part of a guest's page names its write. Each page's history must have an order that explains it |
| A guest is stopped only for a lost page that it needs, and is told which | Each stop is matched with a lost disk and an access under way |
| Nothing is refused at 85% full. Without the pool a write stays local or is refused on time, and reads wait | A refusal is accepted only during an outage of at least 9 s, and after the write has waited 10 s |
| The cluster heals by itself | No request or access may wait 20 s beyond the faults that explain it, and no daemon may exit |
| No grant beyond capacity, and no VM beyond its quota | Every sample of the status. The quotas equal the sizes here, so only the scenarios on one machine press against them |
| Guests and the DRAM tier stay within the budget, through restarts | The kernel's count of each guest's memory, about forty times a second |
| A command that lowers the budget succeeds only once the host is within it | The new scenario `awaited_budgets`, with daemons that die and guests that stay away meanwhile |
| One tenant cannot harm another | `flooding_neighbour`, and guests that corrupt their own notes (below) |

The promises about keys, retired machines, migration and bad blocks have their scenarios in [189](189-checking-the-stronger-promises.md), and were not played on separate machines.

Earlier checks on separate machines left no driver behind, so each had to write one. It is now in `tests/audit/machines`. The machines find out for themselves when they lost power, stood still or were cut off,
so it works with any means of causing those faults. It also kills or pauses each host daemon about every 7 s, and the other daemons less often.

## What was found

| | Finding | State |
|---|---|---|
| 1 | **A guest's new threads could be bound to one core for good.** The fault thread bound the faulting thread until it had finished its batch, and the guest ran meanwhile. A thread that it started then inherited the binding. In a guest of four threads that each faulted and then started a thread, that hit 42 and 67 of 8,000 | Seen on 12ddaff, and mended by efb1a01: 0 of 8,000. No page was harmed. A daemon that is killed or paused within that one system call still leaves the thread bound until a daemon runs again |
| 2 | No scenario checked the commands that wait for a lower budget, and none had enough segments for a catalog of two parts | `awaited_budgets` and `many_segments` were added, and pass on 70aeeba |

These suspicions came to nothing.

- **The flags of present pages.** Four guests overwrote their flags, swapped them so that the count stayed right, overwrote their limits, or punched and filled their memory behind the pager's back, through 50 kills of a daemon built with AddressSanitizer.
  They were stopped with a message 100 times. The daemon never failed, and a neighbour's pages and waits stayed right.
- **Races between the new threads.** On 9fce90a, six of the audit's scenarios ran under ThreadSanitizer and four under AddressSanitizer, and neither reported anything. Three of those ten runs failed for other reasons.
  Two had waits of 80 s while the whole machine stood still for 77 s, the recorders of the status included. One exceeded its bound on the daemon's memory, which AddressSanitizer inflates; the ordinary build passes it.
- **Replay on several workers, and catalogs in parts.** `many_segments` stores 660 MiB from one host, kills daemons, and loses that host's disk three times beside an old pool disk. Its 2,600 segments are calculated, not counted.

The audit's `changed_limit` and `changed_caps` pass `--no-wait` since 1acbfad. That is right: the option does what the commands did before, and without it the daemon would be killed only after the guest had shrunk.

One mistake was the check's own. Each host's histories are judged on that host, and the first judge looked on both for the reads of one host's idle VM. It failed the first run on the host that had no such reads.
An independent review accepted the correction, and the same histories were judged again.

## What was run on separate machines

| Commit | In use: local, pool | Power losses | Empty or old disks | Partitions | Daemons killed | Requests to disks | Pages touched by guests | Verdict |
|---|---|---|---|---|---|---|---|---|
| d313ee5 | 86%, 75% | 57 | 10 | 10 of 4 s | 172 | 2,287,391 | 21,677,163 | Passed |
| 1d56fae, with direct I/O | 86%, 81% | 12 | 11 | 6 of 13 s | 104 | 1,029,883 | 9,050,468 | Passed |
| 70aeeba | 87%, 82% | 82 | 22 | 6 of 4 s | 140 | 1,842,693 | 17,363,397 | Passed |

A power loss is that of one machine, and many hit all five at once. A control write that had not been synced was gone after every one. The only refusals were 32 in the second run, while a host was cut off for 13 s.

## Not checked

- A host that loses its disk under a living guest, on separate machines. There it always lost power too, which ends its guests. `lost_memory` covers it on one machine.
- Writes that are torn within 4 KiB, bad blocks at this fullness, and so the dropping of outdated copies, which was only read. The simulator has all three.
- Files larger than 32 MiB under power loss, and guests under QEMU or KVM.
