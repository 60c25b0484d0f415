# The design journal

Each entry gives a problem, the options with their figures, the wrong guesses, and the choice. An entry is true of the day
it was written; [docs/](../docs) describes the system as it is.
To see the code as an entry knew it, check out the commit that `git log --follow --diff-filter=A -- journal/NAME` gives.

## Key decisions

Read these first, in this order.

| Entry | Decided |
|---|---|
| [001 Hierarchical swapping](001-hierarchical-swapping.md) | DRAM is a cache, local NVM is the large tier, and the cold rest goes to a pool |
| [002 The catalog](002-the-catalog.md) | One numbered value on two pool nodes says which of a host's pool records are current |
| [003 One journal](003-one-journal.md) | A node's state changes only by applying its log |
| [061 Forwarding and credit](061-forwarding-and-credit.md) | Each pool node grants its own space ahead of need, so a storm queues at no central manager |
| [050 Paging QEMU](050-paging-qemu.md) | A preloaded library pages an unmodified QEMU's RAM |
| [260 A thread for each guest](260-a-thread-for-each-guest.md) | A fault is served on the core that took it |
| [261 Learning of accesses](261-learning-of-accesses.md) | Accesses are seen by unmapping pages in a sweep |
| [270 Choosing victims by LRFU](270-victims-by-lrfu.md) | Recency and frequency together choose what leaves a guest |
| [271 Three prefetchers](271-three-prefetchers.md) | Addresses, earlier order and regions predict what comes back |
| [272 Ranking by the rank of age](272-ranking-by-age-rank.md) | A learnt risk of return chooses what goes to the pool |
| [280 Dividing a host's memory](280-dividing-a-hosts-memory.md) | Refault distance moves memory between guests |
| [240 Reusing space in place](240-reusing-space-in-place.md) | New records fill gaps, which keeps wear low on full tiers |
| [130 An old disk never answers](130-an-old-disk-never-answers.md) | A host's progress is recorded away from its disk |
| [035 The simulator](035-the-simulator.md) | The shipped code runs under seeded faults, and every answer is judged |
| [411 A memory guest notes its pages' versions](411-a-guest-notes-its-pages-versions.md) | A guest accepts only the version that it saved, so recovery cannot give it a wrong page |
| [475 One ledger for each host](475-one-ledger-for-each-host.md) | Up to four witnesses and a root in etcd show whether a host's disk is current |
| [419 A lease for new clients of swap disks](419-the-lease.md) | A replaced machine takes no new client of a swap disk |
| [415 Eras: a restore of etcd is noticed](415-eras.md) | After a restore, whatever would rest on forgotten records waits for the pool or for an order |

The sections below list every decision by subject. Pages on single bugs have [a folder and an index of their own](bugs/README.md).
Source comments cite an entry by its number, as in `journal/504`; numbers from 500 up are nearly all in `bugs/`.

## The shape of the whole

| Entry | Decided |
|---|---|
| [001 Hierarchical swapping](001-hierarchical-swapping.md) | DRAM is a cache, local NVM the large tier, and the cold rest goes to a pool whose nodes each grant their own space |
| [002 The catalog](002-the-catalog.md) | One numbered value on two pool nodes says which records are current |
| [003 One journal](003-one-journal.md) | State changes only by applying a log after its sync, and is logged whole now and then |
| [061 Forwarding and credit](061-forwarding-and-credit.md) | A manager in each pool node makes the second copy, and hosts hold credit ahead of need |
| [102 Slow is not full](102-slow-is-not-full.md) | A write is refused only after attempts to make room have failed for its whole timeout |
| [117 Reading it again](117-reading-it-again.md) | Choosing is kept apart from doing, in the mover, the uploader and the evictor |
| [130 An old disk never answers](130-an-old-disk-never-answers.md) | A host's progress is kept in shared memory, in etcd and on the pool, and a majority of the pool is enough after a reboot |
| [131 Catalogs are repaired too](131-catalogs-are-repaired-too.md) | A node hands its catalogs over when a partner is absent, and a recovery in doubt waits for an operator |
| [132 Undoing a refused write](132-undoing-a-refused-write.md) | A write is refused only once the pool or etcd knows that its page is still current |
| [133 A pool node that reboots](133-a-pool-node-that-reboots.md) | Its peers confirm its disk before any host relies on its word |
| [200 A replaced machine](200-a-replaced-machine.md) | A host's commit counter names its machine, and a machine that was replaced does not recover |
| [201 An API for schedulers](201-an-api-for-schedulers.md) | JSON over HTTPS, served by each host on its own port, and used by the command line too |
| [202 Renewing and revoking](202-renewing-and-revoking.md) | Signed certificates and revocation lists travel through etcd, and TLS contexts follow their files |

## Paging a guest

| Entry | Decided |
|---|---|
| [025 What outlives the daemon](025-what-outlives-the-daemon.md) | A bit for each page, kept with the guest, says whether a hole is zeros or stored |
| [026 Where a fault is served](026-where-a-fault-is-served.md) | On the shard's own thread, which polls while cores are spare |
| [260 A thread for each guest](260-a-thread-for-each-guest.md) | It reads local pages without the loop, on the core that took the fault |
| [390 Where a fault's time goes](390-where-a-faults-time-goes.md) | The fault thread moves to the guest's core first; polling pays only where that core cannot be followed; a shared poller and four threads for a guest lost |
| [261 Learning of accesses](261-learning-of-accesses.md) | The guest's process unmaps its pages in a sweep, and the daemon reads which are mapped again |
| [262 Freeing by request](262-freeing-by-request.md) | A free is a message to the daemon, and the userfaultfd reports only faults |
| [263 Evicting in batches](263-evicting-in-batches.md) | Workers encrypt, the loop stores a batch at a time, and one window replaces two throttles |
| [330 One eviction window for a host](330-one-eviction-window-for-a-host.md) | It narrows while swap-outs queue, and not because the disk is slow; guests divide it as ports divide a switch's buffer |
| [331 Where the loop's time went in a storm](331-where-a-storms-loop-went.md) | Four kinds of work leave the loop; writing straight to the pool does better still, but is not ready |
| [027 Where the waiting went](027-where-the-waiting-went.md) | Background work goes a little each turn, and a fault brings its ready neighbours along |
| [121 What a wait is made of](121-what-a-wait-is-made-of.md) | The cleaner works in slices, a guest is woken while its page unpacks, and a polling loop gives way to it |
| [028 Noticing a store](028-noticing-a-store.md) | A keyed fingerprint, in place of write protection, finds unchanged pages |
| [005 Storms on one machine](005-storms-on-one-machine.md) | Overload reduces each guest's evictions in flight; one thread stays the default |
| [050 Paging QEMU](050-paging-qemu.md) | A preloaded library takes over an unmodified QEMU's RAM |
| [160 Direct I/O into paged RAM](160-direct-io-into-paged-ram.md) | Reads go through a private buffer, and a seccomp filter refuses all else that could pin |
| [161 Migrations that must fail](161-migrations-that-must-fail.md) | A swap disk comes with a migration blocker, and a paged QEMU cannot make a userfaultfd |
| [225 A blocker that the guest cannot eject](225-a-blocker-that-the-guest-cannot-eject.md) | An open VMDK image forbids migration, in place of a PCI device |
| [226 Starting a guest without the cluster](226-starting-a-guest-without-the-cluster.md) | `run` asks its own daemon over a Unix socket, and waits for it |
| [227 Running under libvirt](227-running-under-libvirt.md) | An emulator that becomes QEMU; the daemon admits and removes the domain's VM, and hands over `/dev/userfaultfd` |
| [228 RAM in several blocks](228-ram-in-several-blocks.md) | The command line says which blocks are RAM, and they are carved from one mapping |
| [229 Asynchronous reads into paged RAM](229-asynchronous-reads-into-paged-ram.md) | The library bounces libaio's and liburing's reads on threads, and posts their completions itself |
| [230 Live migration](230-live-migration.md) | Paged RAM moves with plain `virsh migrate`, five times as slowly; a swap disk moves if it is copied |
| [293 Guarding the copy of a swap disk](293-guarding-the-copy-of-a-swap-disk.md) | The target's disk is always new and unreadable until it is whole, and QEMU itself refuses to resume before then |
| [294 The cost of small pages](294-the-cost-of-small-pages.md) | Without huge pages, pointer chasing takes 1.5 times the CPU; a scan and SQLite show no difference |
| [295 Growing a host's NVM](295-growing-a-hosts-nvm.md) | A restart extends the file, which keeps the size of its extents |
| [162 Telling a free from an unmapping](162-telling-a-free-from-an-unmapping.md) | Frees go through a second mapping, so the event's address says which it is |
| [163 A hostile hypervisor](163-a-hostile-hypervisor.md) | Work that a guest can ask for is sliced or paced; kernel locks are left to its confinement |
| [051 Changing limits](051-changing-limits.md) | A new pager takes over, and a shrinking guest gets one frame back for every two |
| [098 Disk or memory](098-disk-or-memory.md) | A first memory guest takes an unused VM for good; `vm set` loosens before it tightens |
| [301 A fault from the pool](301-a-fault-from-the-pool.md) | The fault thread reads it over a borrowed connection, which halves the tail; polling lost |
| [411 A memory guest notes its pages' versions](411-a-guest-notes-its-pages-versions.md) | The guest keeps each absent page's version, and every install checks it |
| [412 Reading a copy back before an eviction](412-reading-a-copy-back-before-an-eviction.md) | An unchanged page leaves only once a stored copy has read right |
| [427 Guards around QEMU: numbers shared with C, and kernels](427-guards-that-never-fired.md) | Numbers that are shared with C are checked against a C compiler, and only Linux 6.1.8 or later pages a guest |
| [440 The handoff still pays, and the work around a fault is a small part of it](440-the-handoff-still-pays.md) | Nothing changed: no design gained more than 8%, and skipping the handoff lost |
| [445 A poller for all guests lost again](445-a-poller-for-all-guests-again.md) | None of seven forms beat the handoff |
| [446 Cheaper handoffs, and a gain that only hid its cost](446-cheaper-handoffs.md) | Following a guest that migrates only moved its wait to where stall does not count it |
| [447 One fault thread overlaps its guest's reads](447-overlapping-a-guests-faults.md) | A guest's other faults are served while one waits for its read |
| [448 Why guests stall more through KVM](448-why-kvm-guests-stall-more.md) | On a software KVM, over half of the stall is faults that the pager never gets |
| [450 Huge pages](450-huge-pages.md) | A range that is resident and nearly all in use is collapsed, and is split and checked before any hole is made |
| [451 Leaving hot pages mapped](451-leaving-hot-pages-mapped.md) | Fewer minor faults and misses in the model; taken out until two tests pass with it |
| [474 A fault step by step, and three savings](474-a-fault-step-by-step.md) | A guest is released before its page is installed, and a fingerprint is only a hint |
| [449 Housekeeping cores, and warm cores that lost](449-housekeeping-cores.md) | Background threads stay on four cores while the load is light; shared fault cores lost again |
| [492 Streaming a guest past its hypervisor](492-streaming-a-guest-past-its-hypervisor.md) | Absent pages pass through a window, and stay swapped out |
| [463 Streaming within the limit](463-streaming-within-the-limit.md) | Streamed pages take the guest's own frames |
| [493 What follows a guest to its next QEMU](493-what-follows-a-guest.md) | Limits and hot pages come from the source's daemon |
| [494 No guest runs unpaged by accident](494-no-guest-runs-unpaged-by-accident.md) | A guest is paged or refused |
| [2602 The window of evictions, and headroom for a guest that grows](2602-the-window-and-the-headroom.md) | The window widens for slow syncs, and a growing guest gets more vacant frames |
| [2630 What an eviction costs the daemon, and what was removed](2630-the-cost-of-an-eviction.md) | Fewer copies and no compression of random pages; what still stands between it and the roofline |
| [2690 Tracking by accessed bits](2690-tracking-by-accessed-bits.md) | Blocks in use are marked idle and not unmapped. No Debian kernel can do that |
| [2691 Trims of a miss that lost](2691-trims-of-a-miss-that-lost.md) | None was kept. Not moving to a busy core only takes the wait out of stall |
| [2930 Fewer wake-ups for an evicted page, and what limits a storm](2930-wake-ups-in-a-storm.md) | Longer batches of zeros and of evictions. At twice Kestrel's rate the disk is the limit |
| [2931 Where the pause of a reload goes](2931-the-pause-of-a-reload.md) | The old daemon's teardown, QEMU's sleep and the loop's long turns |
| [3052 Leaving blank pages out of a migration](3052-leaving-blank-pages-out-of-a-migration.md) | Only a paged target may be sent less, since an unpaged one's RAM need not be zeros |
| [3054 What a migration still costs](3054-what-a-migration-still-costs.md) | The pool's reads, and a target with nothing to lend |

## Placement

| Entry | Decided |
|---|---|
| [040 Choosing victims](040-choosing-victims.md) | Each guest learns what a resident page saves in the next lap |
| [041 Prefetching](041-prefetching.md) | Streams and regions; no replay of earlier misses |
| [042 Ranking and moving](042-ranking-and-moving.md) | Warmth is a learnt rate for each byte; demote when cleaning is dear, promote after three quick returns |
| [270 Choosing victims by LRFU](270-victims-by-lrfu.md) | It replaces 040. A prefetch earns half the scanning of a miss, and counts as a use if the page had only just left |
| [271 Three prefetchers](271-three-prefetchers.md) | Addresses, the order of an earlier visit, and regions with probes; looped traces flatter the second |
| [272 Ranking by the rank of age](272-ranking-by-age-rank.md) | A VM's rate times a learnt risk; wasted demotions have a price; the model gives no stall |
| [273 Heat against naive, again](273-heat-against-naive-again.md) | The figures on real processes, and the targets that are missed |
| [380 The price of a prefetch](380-the-price-of-a-prefetch.md) | Doubtful prefetches stop under load, and the benchmark's guests count those that they use |
| [381 An adaptive half-life](381-an-adaptive-half-life.md) | No fixed value suits both lasting popularity and a moving working set |
| [382 Two prices that were too low](382-two-prices-that-were-too-low.md) | Why `heat` faulted more on `wakers`, and wrote twice as much on `scanner` |
| [383 Fewer faults on `servers`](383-fewer-faults-on-servers.md) | Nine approaches; most of the misses cannot be foreseen |
| [384 The live JVM](384-the-live-jvm.md) | A steady figure; prefetching covers the collector's sweeps, and the rest is the cost of a fault |
| [385 Heat against naive on every scenario](385-heat-against-naive-everywhere.md) | Medians of three runs, the generated scenarios, and where hot pages lie |
| [122 Packing harder](122-packing-harder.md) | zstd while there is time: it halves the faults from the pool |
| [082 Wear with swap disks](082-wear-with-swap-disks.md) | Compaction goes only as hard as the pool is short, and warmth looks ahead to later ages |
| [191 Why nearly full tiers collapse](191-why-full-tiers-collapse.md) | The pool fills with copies of resident pages that nothing drops; without them, free space still ends up in the wrong tier |
| [280 Dividing a host's memory](280-dividing-a-hosts-memory.md) | By refault distance, not by average gain; prepaging only far from a balance; a lender's harm is remembered |
| [281 A budget that holds](281-a-budget-that-holds.md) | A limit rises only with frames that were given up, and absent guests keep theirs |
| [370 A budget in force](370-a-budget-in-force.md) | A lower budget is published, and its command returns, only once the host is within it |
| [371 What lenders lose](371-what-lenders-lose.md) | Mostly minor faults, which now count as harm; a waking lender's pages are recalled; equal guests share a loan |
| [372 Why sharing gains little on busy hosts](372-why-sharing-gains-little-on-busy-hosts.md) | Twelve variants of five approaches; only pausing the scans of a growing guest pays |
| [240 Reusing space in place](240-reusing-space-in-place.md) | New records fill the gaps between live ones, in both tiers; at 85% full that writes 2.6 bytes where a log wrote 11.8 |
| [241 One owner for each host](241-one-owner-for-each-host.md) | One shard has all of a host's room, and threads only work for it |
| [242 A model of reuse](242-a-model-of-reuse.md) | Spin explores twenty rules, and finds a fault without any one |
| [340 Calling a stall unhealthy](340-calling-a-stall-unhealthy.md) | Two moving averages decide, and name one of five resources; optional work stops once swap-outs have queued for 200 ms |
| [341 Wear on full tiers](341-wear-on-full-tiers.md) | Needless compaction and ping-pong are gone; writing cold pages straight to the pool meets the target, but doubles the stall |
| [342 Pool faults beside moves](342-pool-faults-beside-moves.md) | A fault thread waits 3 ms, which halves the tail; a reader thread on the node would meet the target |
| [343 The moment after a move](343-the-moment-after-a-move.md) | Closing it would mean refusing writes to local pages during a partition, so it stays |
| [344 Kestrel after losing a pool node](344-kestrel-after-losing-a-pool-node.md) | It fits with almost no margin, even if no page compresses; `plan` had overstated the pool's use |
| [345 A loop that starved its own queue](345-a-loop-that-starved-its-own-queue.md) | Endless input delayed posted callbacks by 12 s, and writes were refused; they now get half of the time |
| [346 Three questions about reuse](346-three-questions-about-reuse.md) | A log is 19% faster in a storm; small gaps with direct I/O; `uneven` stalls because of its faults, not for room |
| [347 `pingpong` against the older build](347-pingpong-against-the-older-build.md) | LRFU misses every page of a loop; eight options, of which the one that mends that costs real programs 31% more faults |
| [443 Keeping a pool copy after a write fault](443-keeping-a-pool-copy-after-a-write-fault.md) | Built, taken out, and put back once an overwrite no longer waited for the pool |
| [444 Constants that did not lower stall](444-constants-that-did-not-lower-stall.md) | Less spare NVM, colder prefetches and readier loans gained nothing certain |
| [456 Prefetching neighbours](456-prefetching-neighbours.md) | The neighbours of a lone miss come with it, if they have a chance of 0.35 |
| [457 Sharper demotion, and the balancer](457-sharper-demotion-and-the-balancer.md) | Nothing changed: sharper demotion halves the pool's faults, but costs stall on full tiers |
| [478 How few misses are possible](478-how-few-misses-are-possible.md) | Even a ranking that is trained on the answers saves only 9% |
| [483 Idle VMs, demotion and lenders](483-idle-vms-demotion-and-lenders.md) | Very cold pages are demoted first, and lenders bear more where all guests stall |
| [453 Vacant frames after a burst, and why Linux gains more from sharing](453-vacant-frames-after-a-burst.md) | Nothing changed: the pool is the gap to Linux, and fewer vacant frames cost more than they gained |
| [2601 Spending free extents in a storm](2601-spending-free-extents-in-a-storm.md) | A storm spends free extents first. A host whose room lies in gaps gains nothing |
| [2603 What demotion costs the loop and the disk](2603-what-demotion-costs.md) | The loop's share, and why `surge` writes two bytes for a dirty one |
| [2660 Borrowing the machine's free memory](2660-borrowing-the-machines-free-memory.md) | The reserve, what can outrun it, and why pages are not written ahead |
| [2661 What else bounds a loan](2661-what-else-bounds-a-loan.md) | The tiers' room, NUMA nodes and cgroups of version 1 |
| [2662 Prepaging only for lasting misses](2662-prepaging-only-for-lasting-misses.md) | A guest that wakes for a few seconds is seldom prepaged |
| [2663 The DRAM tier's share](2663-the-dram-tiers-share.md) | The tier gives way to guests sooner |
| [2692 Promotion in relative rates gains nothing](2692-promotion-in-relative-rates.md) | At most 3% fewer faults from the pool, for an eighth more writes |
| [2693 Why the pool works more in `servers`: a lead](2693-why-the-pool-works-more-in-servers.md) | Its nodes are no slower. A quicker warm-up probably leaves warmer pages there |
| [2900 A reserve of free extents for storms](2900-a-reserve-of-free-extents.md) | About 8% of a large disk, for a tenth more writes |
| [2960 The rank of a prepaged page](2960-the-rank-of-a-prepaged-page.md) | Unused ones leave before the working set |
| [2961 Choosing pages in a short burst](2961-choosing-pages-in-a-short-burst.md) | Fewer pool misses, but storms wait for room. Not kept |
| [2962 Filling more loans](2962-filling-more-loans.md) | Whole VMs gain in simulation, but not on processes |
| [2963 Exchanging pages with the pool](2963-exchanging-pages-with-the-pool.md) | Promotion by relative rates alone |
| [3050 When a process outruns the loans](3050-when-a-process-outruns-the-loans.md) | An earlier repayment, and whom the kernel kills first |
| [3053 Minimums on a bound NUMA node](3053-minimums-on-a-bound-numa-node.md) | One that does not fit is refused |

## Disks, sockets and the loop

| Entry | Decided |
|---|---|
| [010 The real loop](010-the-real-loop.md) | The loop keeps its own timers, and polls for those within 30 µs |
| [011 The NVM file](011-the-nvm-file.md) | Cached reads are made on the loop, and a commit is one io_uring chain |
| [012 NBD's order and memory](012-nbd-order-and-memory.md) | Changes to a page run in order of arrival, and a connection's memory is bounded |
| [080 Where a disk guest waits](080-where-a-disk-guest-waits.md) | A lone read is answered at once; half of nbdkit's stall is missed |
| [081 How long a commit waits](081-how-long-a-commit-waits.md) | Small commits keep 1 ms apart while guests read; four times the peers' writes is missed |
| [110 Commits beside faults](110-commits-beside-faults.md) | A thread writes and makes long reads; a commit costs the loop a third of what it did |
| [111 Durable writes again](111-durable-writes-again.md) | Loop and writer stay awake for a lone writer; four times the peers is beyond the disk |
| [320 A thread for each swap disk](320-a-thread-for-each-swap-disk.md) | Reads pass nbdkit's and a burst stalls a third as much; at light load the wake-ups cost some stall |
| [112 Packing a disk's pages](112-packing-a-disks-pages.md) | zstd on the loop, except in a flood: half the reads from the pool, and the same stall |
| [083 A bound on memory](083-a-bound-on-memory.md) | A connection owns 128 KiB, and borrows the rest from one bound for the host |
| [155 A name is not an identity](155-a-name-is-not-an-identity.md) | Sockets and operators' requests go by the VM's id, and `vm rm` knows the clients of an earlier daemon |
| [156 Pages carry their VM's kind](156-pages-carry-their-kind.md) | One bit of each version says that a page is memory, so no recovery takes it for a disk's |
| [157 Request buffers for each VM](157-request-buffers-for-each-vm.md) | Replaces 083's bound for each connection; a read that waits for the pool holds no buffer |
| [158 A share of each turn of the loop](158-a-share-of-each-turn.md) | A flood slowed its neighbours through the loop, not the queue for room; a VM now starts 16 reads and 16 writes in a turn |
| [302 Long turns](302-long-turns.md) | A metric for each loop, two tests at full size, and a VM that is removed in slices |
| [351 A pool node's long turns](351-a-pool-nodes-long-turns.md) | Three passes over all segments are removed from its start, and the rest of its work is sliced |
| [360 Restarting a large host](360-restarting-a-large-host.md) | Workers rebuild the page tables, and a pager finds its resident pages in a bitmap |
| [361 The daemon's memory](361-the-daemons-memory.md) | Sparse tables halve it, and the DRAM tier now returns what it lends; 1% is still missed |
| [362 Long turns on a host](362-long-turns-on-a-host.md) | Eight kinds of work that grew with pages or segments now go in slices |
| [471 Where a durable write waits](471-where-a-durable-write-waits.md) | Hand-overs between threads cost as much as the syncs |
| [461 Writes under the ledger](461-writes-under-the-ledger.md) | Only waiters that can go on are woken; storing adjacent pages together hurt neighbours |
| [480 One sync for each commit](480-one-sync-for-each-commit.md) | The seal rides with the next commit |
| [477 A swap disk's reads](477-a-swap-disks-reads.md) | The disk's own thread reads a lone pool page |
| [497 Block devices, large sectors and failing drives](497-block-devices-and-failing-drives.md) | A node can use a block device, and a failing drive closes admission |

## Bounds on a tenant

| Entry | Decided |
|---|---|
| [150 What a thin VM costs](150-what-a-thin-vm-costs.md) | The page table follows the pages in use, a freed page takes a bit, and admission charges the worst case |
| [151 Room for the journal](151-room-for-the-journal.md) | A checkpoint always fits: frees are paid for in advance, commits are bounded, and an oversized one waits for a checkpoint |
| [152 A failed change of quota](152-a-failed-change-of-quota.md) | A refusal is undone in etcd first; only an unanswered request is in doubt, and the command says so |
| [303 Admission, and waiting for room](303-admission-and-waiting-for-room.md) | Fewer requests to etcd for each VM; room goes to the VM that was served longest ago |
| [495 Swap rates, a write budget, and who is to blame for a stall](495-swap-rates-and-the-write-budget.md) | Both limits delay swap-outs, and refuse none |
| [496 Admission by DRAM, and advice on moves](496-admission-by-dram-and-advice.md) | The sum of the minimums must fit |

## The pool

| Entry | Decided |
|---|---|
| [020 Redialling](020-redialling.md) | Dial again beside a silent connection, and hang up only if that works |
| [021 Who holds the other copy](021-who-holds-the-other-copy.md) | Partners are remembered in memory only, and checked by inventory versions |
| [022 Catching up](022-catching-up.md) | A node that lost data takes every higher catalog; a joint loss is admitted on both sides |
| [023 Grants and extents](023-grants-and-extents.md) | Advance credit can be cut at any time, and a segment lies in any free extents |
| [094 Who gets the last room](094-who-gets-the-last-room.md) | A second copy, which may borrow unused reservations; then their owners; then new data |
| [170 Reserved, but unused](170-reserved-but-unused.md) | A reservation is held back only for a host that does not overbook, and yields once the pool has shrunk; grants are computed, not journalled |
| [171 Refusals beside free room](171-refusals-beside-free-room.md) | Why 7 of 20,000 seeds failed: stale or false figures of room, a healthy node taken for late, and a check that ignored a forced removal |
| [056 An overloaded pool](056-an-overloaded-pool.md) | A second holder is asked only after the time that answers now take, and fewer victims queue |
| [103 A rival for a late write](103-a-rival-for-a-late-write.md) | A late upload is tried elsewhere too, and the first to end wins; nobody waits for a verdict on the node |
| [2543 The least window of uploads](2543-the-least-window-of-uploads.md) | 1.5 MiB keeps an overloaded pool's disks busy |
| [300 Threads for a pool node](300-threads-for-a-pool-node.md) | One loop keeps the state and serves reads; other threads do the TLS of bulk connections |
| [350 Catalogs in parts](350-catalogs-in-parts.md) | A new pair of nodes gets only what it lacks, and a large catalog is gathered in a draft, so its size has no cap |
| [352 What limits a pool node's intake](352-intake-again.md) | It reaches 84% of bare writers; larger batches, early writeback and not relaying store no more |
| [353 Storms on separate machines, again](353-storms-on-machines-again.md) | Admitting and removing meet their aims; the network accounts for most of a grant's tail |
| [422 What `pool rm` may claim](422-what-pool-rm-may-claim.md) | Partners read their copies first, and a loss is stated only from a fresh inventory |
| [423 A repair may wait](423-a-repair-may-wait.md) | After some damage a second copy waits, and no record is given up meanwhile |
| [460 A pool node's threads](460-a-pool-nodes-threads.md) | Reads, TLS and checks run on the connections' threads |
| [465 Pool nodes grant turns to upload](465-upload-permits.md) | Overload queues on the hosts, and the one that has uploaded least goes next |
| [466 Halving what a storm costs the loop](466-a-storms-loop-again.md) | Workers sign segments, and a storm demotes whole extents |
| [470 Reporting dead pool pages late](470-reporting-dead-pool-pages-late.md) | A memory guest's changes wait for no catalog |
| [484 A pool node's links and reads](484-a-pool-nodes-links-and-reads.md) | Relays are bounded, and reads get more threads |
| [486 A fleet across machines](486-a-fleet-across-machines.md) | Each machine runs the same command |
| [458 Reads from an overloaded pool](458-reads-from-an-overloaded-pool.md) | A read goes to the shorter queue, and a hedge only to a node that is far less behind |
| [487 Replacing a running daemon](487-replacing-a-daemon.md) | The new daemon loads its index while the old one serves |
| [488 Room for a storm, and pacing at its end](488-pacing-a-storm.md) | Room is kept for a storm, and its writes are paced |
| [2721 Fan-out in place of the relay](2721-fan-out-in-place-of-the-relay.md) | The host sends both copies, so nobody hashes or signs them |
| [2722 From the socket to the disk](2722-from-the-socket-to-the-disk.md) | A segment is written from the buffer into which it was decrypted |
| [2723 Reads beside long transfers](2723-reads-beside-long-transfers.md) | At most 1 MiB is in flight, so reads pass |
| [2724 The window of uploads where syncs are slow](2724-the-window-where-syncs-are-slow.md) | It follows the time of a sync without data, and favours some hosts a little |
| [2751 A sliding window for repair](2751-a-sliding-window-for-repair.md) | Several copies are in flight, and fewer while they queue |
| [2752 A busy witness spaces its batches](2752-a-busy-witness-spaces-its-batches.md) | A bound on the records that a witness takes |
| [2754 Compactions that begin together](2754-compactions-that-begin-together.md) | Why faults waited 2.9 s, and one source at a time |
| [2725 Pacing the copies on a host's link](2725-pacing-copies-on-a-hosts-link.md) | About 5 ms of copies are on the link at once, so grants pass |
| [2992 Gathering the reads from a late node](2992-gathering-reads.md) | Fewer and larger messages to a node that is late |
| [2990 etcd's reads in batches](2990-etcd-reads-in-batches.md) | Admission is twice as fast |
| [2991 etcd's folder stops growing](2991-etcds-folder-stops-growing.md) | It levels off at 653 MiB |

## Old and wrong disks

| Entry | Decided |
|---|---|
| [015 Noticing an old disk](015-noticing-an-old-disk.md) | The change in etcd that issues an incarnation also raises the disk's commit counter |
| [016 Starting etcd members](016-starting-etcd-members.md) | A supervisor follows etcd's log, and a member whose disk went back rejoins as a learner |
| [091 A roll call](091-a-roll-call.md) | Rebooted members hear from all the others, and no quorum forms without the newest log |
| [220 Catching up by copying a disk](220-catching-up-by-copying-a-disk.md) | Replaces the learners of 016 and the ranking of 091: etcd's membership never changes, and a member copies another's disk before it votes |
| [071 The wrong disk](071-the-wrong-disk.md) | A host changes nothing until a recovery is possible, and stops if its file is deleted |
| [120 A read that fails](120-a-read-that-fails.md) | Only bytes that were read and are wrong give up a page or a disk |
| [145 The wrong secret](145-the-wrong-secret.md) | A check value on the disk and in etcd stops the host before it changes anything |
| [146 Damaged records stay](146-damaged-records-stay.md) | No error gives up a copy; the space around a damaged record is reused. With a list of every place that drops data |
| [688 Recovery in release 0.1.0](688-recovery-in-release-0-1-0.md) | That release's rules and promises for recovery, in one place |
| [099 A missing mount](099-a-missing-mount.md) | A note beside the config tells a disk that is not mounted from one that was emptied |
| [419 A lease for new clients of swap disks](419-the-lease.md) | New connections need a lease of 30 s, and a successor waits it out |
| [420 What is left of N880, N719 and N826](420-what-is-left-beside-the-lease.md) | Each is mended, or falls under an exception of the fault model |
| [424 An etcd member's marker names its log](424-an-etcd-marker-names-its-log.md) | A final marker has a checksum of the log |
| [426 Upgrades, and what a build cannot understand](426-what-a-build-cannot-understand.md) | Format 7 takes over 6, and what cannot be verified counts as silent, not as absent |
| [415 Eras: a restore of etcd is noticed](415-eras.md) | etcd's supervisor marks a restore, and each node then hears the pool |
| [455 Clones and the lease](455-clones-and-the-lease.md) | A start in another boot waits out the lease |
| [475 One ledger for each host](475-one-ledger-for-each-host.md) | Up to four witnesses and a root in etcd show whether a host's disk is current |
| [481 A witness decides nothing, and logs its records apart](481-a-witness-decides-nothing.md) | It keeps the highest number of each part |
| [479 The ledger was built, and at first kept out](479-the-ledger-is-built.md) | What stood between it and its gates |
| [489 A restore of etcd that nobody announces](489-a-restore-that-nobody-announces.md) | A recovery that cannot trust its root hears every pool node |

## Operating it

| Entry | Decided |
|---|---|
| [147 Versions](147-versions.md) | Each format has a version and a fingerprint, and etcd's records keep the fields of later builds |
| [017 Daemons and local clusters](017-daemons-and-local-clusters.md) | There is no orderly shutdown; a local cluster claims its ports for life |
| [075 What status shows](075-what-status-shows.md) | Trouble of the last ten minutes, the VMs that wait most, and a sampled map |
| [076 Who may write etcd](076-who-may-write-etcd.md) | No roles, since etcd's JSON gateway cannot carry them |
| [092 A gate before etcd](092-a-gate-before-etcd.md) | The supervisor takes the client port, and lets a node change only its own records |
| [077 A new user's hour](077-a-new-users-hour.md) | The demo installs less, and `host add` was added |
| [436 A manual](436-a-manual.md) | 20,000 words for operators; internals lie beside their code, and packaged pages link only to each other |
| [100 A silent end](100-a-silent-end.md) | Daemons ignore a hang-up, and the log names any signal that ends one |
| [165 Retiring dead machines](165-retiring-dead-machines.md) | One key in etcd that only an operator can write; every node acts on it by itself, and remembers it |
| [166 What `--force` may do](166-what-force-may-do.md) | It gives up a node that is silent, but not a running guest, a running only copy, or the pool's second node |
| [205 Retiring after spaced losses](205-retiring-after-spaced-losses.md) | A dead node's record of its hand-overs still counts, and a node that never joined is no lost disk |
| [206 Reads before the disk is checked](206-reads-before-the-disk-is-checked.md) | A rebooted pool node serves reads without etcd, and what it lacks proves nothing |
| [2780 One switch for a host's QEMU](2780-one-switch-for-a-hosts-qemu.md) | One command for every manager, with guests that run unpaged where they must |
| [2781 Post-copy and nested guests](2781-post-copy-and-nested-guests.md) | A request for post-copy gives a pre-copy, and a nested guest arrives unpaged |
| [2782 Not lending what unpaged guests will take](2782-not-lending-what-unpaged-guests-will-take.md) | Their untouched RAM is not free |
| [3020 One host in one command](3020-one-host-in-one-command.md) | A standalone host from a drive or a folder |
| [3021 Packages for Debian 12 and 13](3021-packages-for-debian-12-and-13.md) | Built and run under systemd and AppArmor |
| [3022 Members on etcd 3.5](3022-members-on-etcd-3-5.md) | What 3.5 changes for the supervisor |
| [3080 Watching an unpaged guest](3080-watching-an-unpaged-guest.md) | A sample of huge pages is split, since nothing else sees a KVM guest's touches |
| [3081 Stall from a curve of touches](3081-stall-from-a-curve-of-touches.md) | Too careful for five programs of eleven, and at first too bold for one |
| [3082 The working set of a paged guest](3082-the-working-set-of-a-paged-guest.md) | The same estimate, in the daemon |
| [3083 From an alert to the tenant](3083-from-an-alert-to-the-tenant.md) | Series for each VM, by default |
| [3290 A UUID in the metrics](3290-a-uuid-in-the-metrics.md) | It let a stranger pose as either end of a migration, so only its start is shown |
| [3291 What a miss costs](3291-what-a-miss-costs.md) | The fitted cost held a credit for prefetching that Redis does not earn |

## Measuring

| Entry | Decided |
|---|---|
| [004 The baseline](004-baseline.md) | The commit and the figures that later work is measured against |
| [013 The first fio figures](013-first-fio-figures.md) | The allocator and wake-ups, not the cryptography, were what to attack |
| [030 Timing a guest](030-timing-a-guest.md) | A wait is a slow access with a page fault, and every access checks its whole page |
| [043 Heat against naive](043-heat-against-naive.md) | Heat meets its aim for stall, and misses the one for bytes written |
| [055 Bench across machines](055-bench-across-machines.md) | Parts share only a scenario and a start time, and their records are merged |
| [060 Rehearsing a storm](060-rehearsing-a-storm.md) | Simulate every host on the true clock, with 256 times fewer bytes |
| [104 Where a storm's cores went](104-where-a-storms-cores-went.md) | Calm streams are looked at less, a shard limits its victims, and pool nodes go first |
| [085 A fixed wait before a commit](085-a-fixed-wait-before-a-commit.md) | None: it saves little, and a lone writer pays all of it |
| [086 When to compress](086-when-to-compress.md) | On the way in; raw pages send nearly twice as many faults to the pool |
| [087 The floor, and Linux](087-the-floor-and-linux.md) | Background work takes smaller turns, and a guest of the Linux peer waits instead of dying |
| [264 The figures before the new pager](264-figures-before-the-new-pager.md) | The former page on performance, kept for comparison |
| [689 The figures before the fixes](689-figures-before-the-fixes.md) | The former pages on performance, sharing, scale and targets, kept for comparison |
| [190 What the correctness fixes cost](190-what-the-fixes-cost.md) | The same mean stall, 5 to 11% more wear, and NBD writes 6 to 30% slower |
| [429 A scenario in which the pool is the limit](429-a-pool-that-is-the-limit.md) | The pool nodes are confined to a few cores, so that a storm outruns them |
| [430 The load of hundreds of hosts on a real pool](430-the-fleet-benchmark.md) | Emulated hosts run the shipped shard on NVM in memory |
| [431 Stall by cause](431-stall-by-cause.md) | The pager stamps each step of a fault, and the guest splits its own waits by them |
| [437 Recording whole VMs](437-recording-whole-vms.md) | A plugin for QEMU's emulator records guest-physical pages, with requests in bursts |
| [432 Where the stall goes](432-where-the-stall-goes.md) | The fixed cost of a fault is 60% of the stall; frames and prefetches in flight are under 2% |
| [2560 What the fixes after 0.3.0 gain and cost](2560-what-the-fixes-after-0-3-0-gain-and-cost.md) | A host keeps up with a storm, without slack. Direct I/O stalls it below the disk's bare rate |
| [2600 Storms in Kestrel's proportions](2600-storms-in-kestrels-proportions.md) | Real pages, scattered victims and nearly full tiers |
| [2720 A true benchmark of intake](2720-a-true-benchmark-of-intake.md) | Real extents, permits and direct I/O |
| [2750 A fleet benchmark with real sizes](2750-a-fleet-benchmark-with-real-sizes.md) | What made it untrue, and what it reports now |
| [2753 Four hundred hosts on eight nodes](2753-four-hundred-hosts-on-eight-nodes.md) | The main job on separate machines: its time beside the limit, its phases, and why the last were last |
| [2840 What the work on storms and the pool gains](2840-what-the-work-on-storms-and-the-pool-gains.md) | The everyday scenarios are level, and `surge` is held up by demotion |
| [2901 What a storm's tail waits for](2901-what-a-storms-tail-waits-for.md) | The shared disk slows down; it does not pause |
| [2902 Where one host's storm spends its time](2902-where-a-hosts-storm-spends-its-time.md) | One host's storm beside its limit |
| [2964 Against Linux on the bare disk](2964-against-linux-on-the-bare-disk.md) | Fewer waits than Linux, each of them longer |
| [2965 A steady state](2965-a-steady-state.md) | Traces that do not loop |
| [2993 Four hundred hosts, and a thousand](2993-four-hundred-hosts-and-a-thousand.md) | The main job on separate machines again, and a thousand hosts |
| [3140 The storm and the everyday, after the reserve](3140-the-storm-and-the-everyday-after-the-reserve.md) | The merged build on a quiet machine |
| [3230 What a full host's storm waits for](3230-what-a-full-hosts-storm-waits-for.md) | The shared disk, and not the killed node |
| [3400 The figures of 0.4.0](3400-the-figures-of-0-4-0.md) | Every run behind the manual, and why filling more loans stays |

## Checking

| Entry | Decided |
|---|---|
| [031 Faults from outside](031-faults-from-outside.md) | Cuts by network namespaces, and old disks by copying in two passes |
| [035 The simulator](035-the-simulator.md) | Every answer is judged at once, and faults wait for their victim's next writes |
| [036 What the simulator found](036-what-the-simulator-found.md) | Each failure, and whether it was mended or stated as a limit |
| [037 A second hunt](037-a-second-hunt.md) | A restored etcd hides no catalog and repeats no epoch; reservations and reserves survive a drain |
| [038 Changed tests again](038-changed-tests-again.md) | Verdicts on later changes to fault tests; two more excuses were narrowed |
| [052 Fuzzing](052-fuzzing.md) | Harnesses get past the checksums; both findings were in the TOML library |
| [070 An independent check](070-independent-check.md) | The promises as listed from outside, and a checker that shares no code with the product |
| [072 Stricter checks](072-stricter-checks.md) | Four excuses were narrowed, and the index is never overbooked |
| [090 The final check](090-final-check.md) | Real power loss and partitions gave no wrong or lost page; three findings, each with a scenario |
| [095 What more seeds found](095-what-more-seeds-found.md) | A fence needs a marked incarnation, two nodes outvote a restored etcd, and a waiting write pins no segment |
| [101 Tests that raced](101-tests-that-raced.md) | A fault waits for the state that it needs, not for a time |
| [108 Auditing memory guests](108-auditing-memory-guests.md) | Each thread has its own lane of every page, and hammers the pages that are leaving, arriving or just freed |
| [109 Checking the new promises](109-checking-the-new-promises.md) | The list of promises brought up to date; 46 scenarios broke none |
| [115 Changed tests, a third time](115-changed-tests-a-third-time.md) | A verdict on each; four were looser than they had to be, and are strict again |
| [116 A reading of the changes](116-a-reading-of-the-changes.md) | Six findings, one of which lost a page; the sanitizers found nothing in the daemons |
| [118 The last check](118-the-last-check.md) | 53 scenarios, and real power loss and partitions, gave no wrong page; frees that overlap could stop a memory guest, which is mended and has a scenario |
| [140 A journal that survives a bad block](140-a-journal-that-survives-a-bad-block.md) | Frames of one sector, stored twice; 1 to 2% more bytes written under load, and twice the room |
| [141 Telling damage from the end of the log](141-telling-damage-from-the-end-of-the-log.md) | The superblock says how far the log is durable, frames identify themselves, and a blank disk must look blank |
| [142 Bad data in the last commit](142-bad-data-in-the-last-commit.md) | What can be told from a torn write, and why the rest would take a second sync |
| [215 A write in doubt](215-a-write-in-doubt.md) | A page keeps its former record until its new one can be read, so a passing read error costs no page |
| [216 A read error is not damage](216-a-read-error-is-not-damage.md) | A replay tells an outage of the device from a bad sector, and says "damaged" only if both copies were read |
| [221 A campaign against etcd's members](221-a-campaign-against-etcd.md) | Seeded faults on real processes; random faults alone seldom test safety, so one round in three builds a lagging majority |
| [222 Slow answers from etcd's members](222-slow-answers-from-etcd-members.md) | A member that catches up doubles its timeout, since a fixed second kept it out of a busy cluster |
| [223 A drain after two lost disks](223-a-drain-after-two-lost-disks.md) | A node that may have lost a catalog waits for every host in etcd, not only for those whose catalogs survive |
| [224 The audit and fresh seeds](224-the-audit-and-fresh-seeds.md) | A host draws the nodes for its catalog at random after three failures, so a split pool refuses no overwrite; three rare failures remained |
| [231 What the failing seeds were](231-what-the-failing-seeds-were.md) | Seven faults of the system, two of which made a page an error, and eight mistakes of the simulator; three rarer faults remain |
| [321 The audit's unexplained failures](321-the-audits-unexplained-failures.md) | One check damaged commits that were not yet sealed; `pool drain` was impatient; another waited for harmless copies to leave |
| [180 An external etcd](180-an-external-etcd.md) | A node makes its own writes conditional on not being retired; etcd's roles cannot replace the proxy |
| [185 One way to retry](185-one-way-to-retry.md) | A small object paces a loop that the caller writes; pings share the adaptive timeout |
| [189 Checking the stronger promises](189-checking-the-stronger-promises.md) | 33 new scenarios and real power loss; two ways to read stale pages, and four lesser findings |
| [310 Checking reuse in place, the new fault path and shared memory](310-checking-reuse-faults-and-sharing.md) | 21 new scenarios and real power loss at 85% full; one way to be refused, and no stale or lost page |
| [410 Checking disks on their own threads, catalogs in parts and sparse tables](410-checking-threads-parts-and-sparse-tables.md) | Real power loss on five machines, with a driver that is now kept; no stale or lost page, and a binding to one core that leaked |
| [210 Good records beside a bad one](210-good-records-beside-a-bad-one.md) | A bad block is copied as it reads, and damaged copies back each other up only if they read the same |
| [211 An exact check for lost pages](211-an-exact-check-for-lost-pages.md) | The simulator judges each loss from the records on its disks, before and after each fault |
| [212 The 85% line again](212-the-85-percent-line-again.md) | Two allowances for a full pool are narrowed, and what then fails has a verdict of its own |
| [217 Relaxed checks, reviewed](217-relaxed-checks-reviewed.md) | Two of seven changes were right. The other checks are as strict as before, and the system passes them |
| [235 A corpus of server programs](235-a-corpus-of-server-programs.md) | Excerpts of twelve running servers, split at random; guests warm in the order of recency |
| [236 Measuring live programs](236-measuring-live-programs.md) | Redis, SQLite and a JVM run natively and take turns, beside Linux at equal DRAM |
| [237 A guest behind KVM's MMU](237-a-guest-behind-kvms-mmu.md) | The replayer stays on the host, and a virtual processor copies each page in and out |
| [290 A review of the new fault path](290-reviewing-the-fault-thread.md) | A lost page, a hang and an undone pinning; ThreadSanitizer and Linux 6.1 are now part of the tests |
| [291 Changed checks, reviewed again](291-changed-checks-reviewed.md) | Five changes were too wide, lost a case, or left a default untested; one new exception to a promise was mended |
| [311 Hostile and held-out workloads](311-hostile-and-held-out-workloads.md) | The held-out programs meet every bound; one prefetcher was mended; lenders can still lose more than half a point |
| [400 Hostile workloads again](400-hostile-workloads-again.md) | Nine new scenarios and no refusal; `heat` breaks its bound on stall on one and on bytes on another, and its lead on the held-out programs is in doubt |
| [680 Checking the promises from outside](680-checking-the-promises-from-outside.md) | The promises, checked again after the fixes for an outside review's bugs |
| [690 What the fixes cost](690-what-the-fixes-cost.md) | Those fixes made a swap disk's writes 2.5 to 4.5 times slower |
| [695 What was only read](695-what-was-only-read.md) | Holes that were seen in the code, but neither shown nor fixed |
| [696 The audit and the review's scripts](696-the-audit-and-the-reviews-scripts.md) | Their last runs before release 0.1.0 |
| [433 `make test` in a quarter of an hour](433-make-test-in-a-quarter-of-an-hour.md) | Tests run beside the builds, each in its own network namespace, and slow searches move to `make test-all` |
| [2542 A gate that fails only for a reason](2542-a-gate-that-fails-only-for-a-reason.md) | Replaces 433's order: tests of processes run last, each on cores of its own, and are soaked by stopping them |
| [434 Tests on the kernels that users run](434-stock-kernels.md) | The pager's tests run on Debian's 6.1 and 6.12 under emulation |
| [438 An attack on eras and the lease](438-an-attack-on-eras-and-the-lease.md) | Six wrong answers or losses were found in their first versions |
| [439 An outside check of the promises, after the fixes for 0.2.0](439-an-outside-check-of-the-promises.md) | The promises held under faults, but a read-back was answered from the cache |
| [485 An outside check of the promises](485-an-outside-check-after-the-work-on-speed.md) | It found two wrong answers and a loss in new code, and all three are mended |
| [476 The host's tests under the ledger](476-the-hosts-tests-under-the-ledger.md) | Which changed or went, and why |
| [482 The pool's tests under the ledger](482-the-pools-tests-under-the-ledger.md) | Which changed or went, and why |
| [490 The ledger under 60,000 seeds](490-the-ledger-under-60000-seeds.md) | Each failure, and each allowance that was widened |
| [491 An independent check of the ledger's tests](491-an-independent-check-of-the-ledgers-tests.md) | Ten groups of tests had to come back |
| [498 Attacking the ledger, and its gates on processes](498-attacking-the-ledger.md) | It found one stale page, beside an external etcd, which is mended |
| [499 An outside check of streaming, limits and handover](499-an-outside-check-of-streaming-limits-and-handover.md) | No page was wrong or lost, but streaming exceeds the published budget |
| [469 The long checks, run whole](469-the-long-checks-run-whole.md) | What the audit, the planted bugs and the stock kernels found |
| [472 The last outside check](472-the-last-outside-check-of-0-2-0.md) | No wrong answer or loss in 50 runs that draw migrations, leases and upgrades |
| [2811 An outside check of loans, storms and fan-out](2811-an-outside-check-of-loans-storms-and-fan-out.md) | No lost page; three finds that are fixed, and two audit scenarios that fail |
| [3110 An outside check of sparse migrations, reloads and batched reads](3110-an-outside-check-of-sparse-migrations-reloads-and-batches.md) | One wrong answer, in a design that was then changed |
| [3320 The long checks before 0.4.0](3320-the-long-checks-before-0-4-0.md) | No lost or wrong page in 105 scenarios of the audit; eight of them and a test under KVM failed on limits of time |
| [3350 The last outside check of 0.4.0](3350-the-last-outside-check-of-0-4-0.md) | No lost page or wrong answer, also in storms, power cuts, migrations and an upgrade; one false report |

## Fixing 0.2.0

| Entry | Decided |
|---|---|
| [1570 Checking an etcd database](1570-checking-an-etcd-database.md) | The supervisor keeps a checksum that etcd lacks |
| [1700 What the fixes cost](1700-what-the-fixes-after-0-2-0-cost.md) | They stay, although a storm gets a third of its swap-outs |
| [1862 Drawing the faults behind the known bugs](1862-drawing-the-faults-behind-the-known-bugs.md) | Seeds meet real reboots, reloads, misreads and second faults |
| [1882 Promises that were only dropped](1882-promises-that-were-only-dropped.md) | The manual states again those that the product keeps |
| [1883 Judges that can fail](1883-judges-that-can-fail.md) | An excuse follows from the injected faults |
| [1935 What can end a daemon](1935-what-can-end-a-daemon-or-hang-a-command.md) | A survey of failing system calls, and of commands beside silent nodes |
| [2300 Eighteen contradictions](2300-eighteen-contradictions.md) | The stronger promise stays wherever a right answer allows it |
| [2400 The guest chooses among an old disk's pages](2400-the-guest-chooses.md) | A recovery keeps both copies of a page that it cannot order |
| [2423 The count of references, reviewed](2423-the-count-of-references-reviewed.md) | The program passes only a page that it has identified and counted |
| [2522 What is kept for earlier releases](2522-what-is-kept-for-earlier-releases.md) | What 0.3.0 lacks, and which code only served old programs |

## Fixing 0.4.0

| Entry | Decided |
|---|---|
| [3501 What minor faults cost](3501-what-minor-faults-cost.md) | A lease on the RAM's file shows when nobody else has it open, and spares a guest the minor faults |
| [3550 Placing each page](3550-placing-each-page.md) | The daemon places each page, and a NUMA node has no account |
| [3601 When an arrival may fail](3601-when-an-arrival-may-fail.md) | Only while its source can carry on |
| [3603 One choice of paging](3603-one-choice-of-paging.md) | One function decides whether a start is paged |
| [3651 Refusing in the monitor](3651-refusing-in-the-monitor.md) | A request is refused before QEMU begins it |
| [3900 Changed checks, judged](3900-changed-checks-judged.md) | Each verdict stands in its commit's message, also where it says "weaker" |

## Storms on a steady drive

| Entry | Decided |
|---|---|
| [3950 A steady drive](3950-a-steady-drive.md) | A preloaded library gives each node of the benchmark one NVMe drive's pace |
| [4000 A benchmark for storms](4000-a-benchmark-for-storms.md) | Where their time goes, before and after, with every run |
| [4050 The onset of a storm](4050-the-onset-of-a-storm.md) | Workers slept on the address space's lock; counts of references replace a mapping |
| [4100 Filling gaps off the loop](4100-filling-gaps-off-the-loop.md) | Workers lay out the blocks, and the cleaner sweeps further ahead |
| [4101 Layouts that avoid gaps](4101-layouts-that-avoid-gaps.md) | None that can be had saves over 13% of the reads |
| [4150 Pacing demotion](4150-pacing-demotion.md) | It follows what guests write |
| [4151 Whole extents in a rush](4151-whole-extents-in-a-rush.md) | Lost: busy guests set it off, and it costs wear |
| [4200 The longest waits of an overloaded pool](4200-the-longest-waits-of-an-overloaded-pool.md) | They were the shared disk's |
| [4201 Permits by rank](4201-permits-by-rank-and-not-by-luck.md) | A request outlasts a slow commit, and uncontended uploads are not charged |
| [4202 A window of uploads](4202-a-window-of-uploads-for-each-host.md) | A host has under way what the pool has lately stored for it |
| [4250 What the drive is given at once](4250-what-the-drive-is-given-at-once.md) | Pieces, a short queue of writes, and extents read in place |
| [4251 A woken guest behind a worker](4251-a-guest-behind-a-worker.md) | What is left of bystanders' long faults, and a fix that failed |

## Old terms

Entries keep the words and the paths of their day. Many have since been replaced by the terms of [the manual](../docs/architecture.md#terms) and of [the source](../src/README.md).

| In older entries | Now | In older entries | Now |
|---|---|---|---|
| witness (before the ledger) | rollback marker | a disk's mark | commit counter |
| dump | checkpoint | a page's place | location |
| hold | write timeout | blockage | no-progress timer |
| floor (in the pool) | reservation | spare credit; allowance | advance credit; grant |
| lent page | resident page | spare copy | swap-cache copy |
| patience | timeout, or hedge delay | rival | hedged request |
| cargo; haul; to ship | moved record; move batch; to upload | a catalog's keepers | its replicas |
| stamp (in the pool) | inventory version | survey | replica query, or inventory reconciliation |
| standing | recovery phase, or start state | a line to a node | connection |
| minder; gate | supervisor; authorizing proxy | roll call; seat | quorum bootstrap; membership |
| pace; pacer | eviction throttle; group-commit delay | breather; vigil | yield budget; busy polling |
| front desk | dispatcher | a host's double | duplicate daemon |
| to vouch for | to confirm | a storm of faults | fault schedule |
| memory guest | paged guest | a packed page; a sealed page | compressed; encrypted |
