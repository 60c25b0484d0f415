# Eighteen contradictions

A review of 0.2.0's documents by a model found eighteen places where two of them disagreed. Each is settled for the stronger promise, unless keeping that would risk a wrong answer. Where the product still falls short, the promise stays, and the README lists the bug.

| | The disagreement | Settled |
|---|---|---|
| 1 | Guests carry on when their host is cut off, yet swap disks wait | The wait stays, as the fault model allows. A host that nobody vouches for may have been replaced |
| 2 | A restore of etcd never costs a right answer, yet some go unnoticed | Stronger than before: pool nodes keep what they saw in etcd ([K2](bugs/1302-k2-a-restarted-node-forgets-the-roots.md)). A write that none saw is the second exception, and the manual says so |
| 3 | Losses were put outside a fault model that has four exceptions | It has four. K5 and K7 are fixed, and what is left of K6 is a listed bug. Attacks have their own section |
| 4 | The brief allows two kinds of refusal, and the manual had five | Backed quotas are promised up to admission's 94%; the 85% is for hosts that overbook. A third record is part of reaching the pool. Dead space that is not reused is the listed bug N915 |
| 5 | After a restore, etcd counts once all pool nodes are heard, or a majority of witnesses | The majority, for a running host. A starting one hears all |
| 6 | A reboot takes 33 s, or an order if most witnesses have left | Drains need no order now ([K18](bugs/1318-k18-drained-witnesses-need-an-order.md)). Lost disks do, and both pages say so |
| 7 | Without etcd only adding and removing fail, or every change | Every operator's change but the cap. Only the words were wrong |
| 8 | QEMU guests never see ENOSPC, but one with only the URI is a plain client | True words. The daemon cannot tell that QEMU from any NBD tool |
| 9 | A migrated guest finds its memory, yet losses can go unseen | An overwritten file is found now ([K10](bugs/1310-k10-migration-succeeds-although-its-target-has-lost-pages.md)). Some check must be the last, and both pages give its 50 ms |
| 10 | No hypervisor reaches another VM's pages, yet an exited QEMU's are open to its user | True words. A domain that restarts must find its disk, and only the user outlives the process |
| 11 | Room is guaranteed at `overbook` 1, yet neighbours could take it | The guarantee stays. See K40 |
| 12 | A guest can "always" claim its entitlement, yet a cap shrinks it | "Always" is gone from the manual, the help and the metric. The host never exceeding its budget is the stronger promise |
| 13 | Names are unique, yet two VMs had one | Unique. N995 is fixed, and what is left of K50 is listed |
| 14 | Risky commands need `--force`, but three options have none | Each is an order in itself, whose help states its risk. Demanding `--force` too would break the released runbook's lines |
| 15 | `announce-restore` is for an external etcd, or also for supervised members | Both. Its help says when |
| 16 | Linux 6.1 and direct I/O are required, yet swap disks work anywhere and `--no-nvm-direct` exists | Both are required. Earlier kernels are untested, and checks bypass the cache whatever that option says |
| 17 | A pool node carries 50 hosts, yet runs fell short | The README gives the worst run |
| 18 | Migration's time was measured on another build | The README says so |
