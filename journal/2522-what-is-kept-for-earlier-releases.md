# What is kept for earlier releases

## The problem

The fixes after 0.3.0 were written as if it had not been released. So wherever they allow for "0.2.0" or "protocol 6", they might take 0.3.0 for a build that has the new fields, or for 0.2.0. Code that only lets old programs run is to go, but what an upgrade under running guests needs must stay.

## What 0.3.0 lacks

| It lacks | Beside it, or after it | Evidence |
|---|---|---|
| A heartbeat's word that it takes packed copies | It was taken for 0.2.0: [N2520](bugs/2520-n2520-a-node-of-the-third-release-stops-packing.md) | Test |
| Limits that a guest gets as it attaches | Pending ones were dropped: [N2521](bugs/2521-n2521-pending-limits-are-dropped-at-the-upgrade.md) | Test |
| A VM's id, DIMMs and a launcher in a guest's record | As for 0.2.0, with N2245. Limits follow a migration in both directions | Test |
| A second VM in the launch protocol | Its daemon ignores the new fields, and its library still plugs DIMMs in and is unpaged | Test |
| Numbered empty sets on a host without a pool | Its disk needs no order | Test |
| Releases for a peer that has missed them | It ignores the question | Reading |
| `read_single_copies` | `pool rm` says that the copies were not read | Reading |
| An incarnation and a boot in its inventory version | It is never taken for replaced. It stores no such version, so its journal gets no unknown field | Reading |
| Hardware ids | Unknown hardware differs from none | Reading |
| Seeds of its runs' versions | Its pages are ordered only within one run, as those of 0.2.0 are | Reading |
| A manifest's count that names a catalog | A small count claims no later catalog | Reading |
| An etcd member's word that it may stop | It counts as staying, so two damaged members can still both stop, as they could in 0.3.0 | Reading |
| A lock on a migration's guard | Its guest counts as arrived once the copy is complete, as it did in 0.3.0 | Reading |

## What goes and what stays

| Code | Choice |
|---|---|
| `hold_s`, the old name of `write_timeout_s` | Deleted. No release wrote it, and only the manual of 0.1.0 named it. A config that has it is refused by name |
| `unconfirmed_bytes` in the API | Kept, since the manual of 0.3.0 lists it |
| Hellos and launch messages of 0.1.0 | Kept. Its guests may still run, and a new launcher meets the old daemon until that is restarted |
| Readers of earlier disks, records and markers | Kept, since stored data must open |
| Protocol 6 | Kept, so that 0.2.0 can be upgraded one node at a time |

No command or option has an old name.
