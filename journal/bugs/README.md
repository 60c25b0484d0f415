# Bugs

One page for each: how it showed, its cause, its fix, its test, its cost, and the attack on the fix. W, L, S, C and B are an outside review's wrong answers, lost data, security holes, crashes and other broken promises.
N marks those that were found later. See also [the check of the promises](../680-checking-the-promises-from-outside.md) and [what the fixes cost](../690-what-the-fixes-cost.md).
[What was only read](../695-what-was-only-read.md) lists the holes that were seen in the code, but neither shown nor fixed. [Another page](../696-the-audit-and-the-reviews-scripts.md) has the last runs of the audit and of the review's scripts.
Some suspicions were not borne out: [two about moves](762-two-suspicions-about-moves.md), [a failed sync of etcd's log](949-a-failed-sync-of-etcds-log.md), and [paged boots that lock up](776-paged-boots-with-six-processors.md).

[The known issues](../../docs/known-issues.md) list the bugs that are open today.

## Found before 0.2.0

| Bug | What happened |
|---|---|
| [W1](501-w1-a-read-error-becomes-zeros.md) | A read error reaches a paged guest as zeros |
| [W2](502-w2-a-second-qemu-shares-a-swap-disk.md) | A second QEMU is given a running guest's swap disk |
| [W3](503-w3-an-acknowledged-commit-undone.md) | An acknowledged commit is undone |
| [W4](504-w4-a-slightly-old-disk.md) | A host reboots on a slightly old disk |
| [W5](505-w5-a-pool-disk-that-is-a-moment-old.md) | A pool disk that is a moment old is confirmed |
| [W6](506-w6-a-refusal-brings-back-a-freed-page.md) | A refusal brings back a freed page |
| [W7](507-w7-a-replaced-pool-daemon-still-takes-catalogs.md) | A replaced pool daemon still takes catalogs |
| [W8](508-w8-a-recovery-from-no-pool.md) | A host recovers from no pool at all |
| [W9](509-w9-an-emptied-pool-node-passes-for-new.md) | An emptied pool node passes for a new one |
| [W10](510-w10-an-obsolete-hand-over-counts-as-proof.md) | An obsolete hand-over counts as proof |
| [W11](511-w11-an-incarnation-is-issued-twice.md) | An incarnation is issued twice |
| [W12](512-w12-a-removed-vm-returns.md) | A removed VM returns |
| [W13](513-w13-a-partial-write-undoes-a-read-one.md) | A write of part of a page undoes an unanswered write |
| [L1](521-l1-a-short-file-is-padded-and-used.md) | A short NVM file is padded with zeros and used |
| [L2](522-l2-another-xfs-disk-is-accepted.md) | On XFS, another empty disk in the same slot is accepted |
| [L3](523-l3-a-damaged-disk-is-taken-for-blank.md) | A damaged disk is taken for a blank one |
| [L4](524-l4-a-disk-that-comes-back.md) | Three seconds on an empty folder cost every local page of the intact disk |
| [L5](525-l5-a-dead-disk-counts-as-a-copy.md) | A pool disk that hangs, or fails every read, counts as a copy |
| [L6](526-l6-two-commands-at-once.md) | Two commands at once lose pages |
| [L7](527-l7-a-partner-that-has-just-gone-silent.md) | A node is retired while its partner has just gone silent |
| [L8](528-l8-host-rm-takes-a-new-vm.md) | `host rm` deletes a VM that was added while it ran |
| [L9](529-l9-vm-rm-of-a-living-guest.md) | `vm rm` deletes a living guest's pages |
| [L10](530-l10-a-passing-misread-ends-a-guest.md) | A passing misread ends a memory guest |
| [L11](531-l11-a-moved-guest-never-runs.md) | A paused domain is migrated, and can never run again |
| [L12](532-l12-post-copy-without-the-disk.md) | Post-copy without the disk's copy loses the guest |
| [L13](533-l13-pages-shown-in-the-pool-are-lost.md) | Pages that `status` shows in the pool are lost with the host's disk |
| [L14](534-l14-damaged-copies-are-never-mended.md) | Two damaged copies are never mended in a small pool |
| [L15](535-l15-a-replaced-machine-fences-its-replacement.md) | A replaced machine fences its replacement |
| [L16](536-l16-an-order-is-spent-on-another-vm.md) | An order to discard pages is spent on another VM |
| [L17](537-l17-a-finished-drain-is-forgotten.md) | A finished drain is forgotten |
| [L18](538-l18-a-drain-hides-a-joint-loss.md) | A drain after a restore hides a joint loss |
| [L19](539-l19-a-drain-drops-a-good-copy.md) | A drain drops a good copy without having the others read |
| [L20](540-l20-a-restarting-node-never-repairs.md) | A node that keeps restarting never repairs |
| [L21](541-l21-an-eviction-relies-on-lost-copies.md) | An unchanged page is evicted on the strength of copies that are gone |
| [L22](542-l22-a-wrong-secret-is-recorded.md) | A wrong secret is recorded |
| [L23](543-l23-a-marker-that-lags.md) | An etcd member votes from a disk that is 50 ms old |
| [L24](544-l24-too-many-extents.md) | Pages beyond 2^23 extents read as errors |
| [S1](551-s1-a-line-that-never-ends.md) | A line that never ends takes a daemon's memory |
| [S2](552-s2-one-pool-key-harms-any-host.md) | One pool node's key harms any host |
| [S3](553-s3-one-hosts-key-aborts-pool-nodes.md) | One host's key aborts pool nodes |
| [S4](554-s4-an-appended-authority.md) | An appended authority is trusted |
| [S5](555-s5-a-neighbour-reads-swap.md) | Any process in `guest_group` reads and changes any VM's swap |
| [S6](556-s6-a-revoked-member-commits.md) | A revoked etcd member still commits |
| [S7](557-s7-a-revocation-misses-a-renewal.md) | A revocation misses a renewed certificate |
| [S8](558-s8-a-revocation-undone.md) | A revocation is undone before the nodes see it |
| [S9](559-s9-a-revocation-list-that-failed-to-open.md) | A revocation list that failed to open is never read |
| [C1](561-c1-one-unreadable-block-stops-a-host.md) | One unreadable block stops a host again and again |
| [C2](562-c2-mending-stops-a-pool-node.md) | Mending one unreadable block stops a pool node |
| [C3](563-c3-a-guest-never-boots-after-a-lost-disk.md) | After a host loses its disk, a guest with a swap disk never boots again |
| [C4](564-c4-a-descriptor-for-each-request.md) | `aio=native` takes a descriptor for each request |
| [C5](565-c5-a-limit-on-threads-aborts-the-host.md) | A limit on threads or open files aborts the host |
| [C6](566-c6-vhost-user-scsi-ends-qemu.md) | Plugging in vhost-user-scsi ends a paged QEMU |
| [C7](567-c7-a-slow-link-is-taken-for-dead.md) | A slow link is taken for a dead one |
| [C8](568-c8-a-slow-pool-stops-a-start.md) | A slow pool stops a host's start |
| [C9](569-c9-two-of-four-pool-nodes-stop-a-guest.md) | Two of four pool nodes down stop a guest that needs nothing from them |
| [C10](570-c10-a-real-time-neighbour-blocks-faults.md) | A neighbour's real-time thread blocks a guest's faults, and then the host |
| [C11](571-c11-closed-connections-block-neighbours.md) | A client that asks and hangs up blocks other VMs |
| [C12](572-c12-one-silent-name-server.md) | One silent name server keeps a host from etcd |
| [C13](573-c13-a-drain-waits-on-dead-records.md) | A drain waits for ever on dead records |
| [B1](581-b1-a-shielded-tier-keeps-its-memory.md) | With `shield`, the DRAM tier never gives memory back |
| [B2](582-b2-an-exited-guest-keeps-its-room.md) | Without the pool, an exited guest's garbage fills local NVM |
| [B3](583-b3-a-split-pool-refuses-writes.md) | Writes are refused when links between pool nodes fail |
| [B4](584-b4-the-cleaner-reopens-a-short-gap.md) | The cleaner reopens a gap that is too short, and a write is refused |
| [B5](585-b5-third-copies-after-a-rebalancing.md) | An interrupted rebalancing leaves third copies |
| [B6](586-b6-a-hung-pool-disk-stops-admission.md) | One hung pool disk stops every admission |
| [B7](587-b7-a-hung-disk-is-called-healthy.md) | `status` says healthy while a host's disk hangs |
| [B8](588-b8-commands-deny-a-vm.md) | `vm show` denies a VM that exists |
| [B9](589-b9-nodes-added-at-once.md) | Nodes that are added at once get one number |
| [B10](590-b10-not-found-for-a-vm-that-exists.md) | The API answers `not_found` for a VM that exists |
| [B11](591-b11-a-crowd-is-told-not-serving.md) | A serving host tells a crowd that it does not serve |
| [B12](592-b12-threads-left-on-one-core.md) | A killed daemon leaves a guest's threads bound to one core |
| [N600](600-n600-a-full-node-refuses-a-catalog.md) | A full pool node refuses a catalog of the size that it holds |
| [N601](601-n601-a-guest-reads-pages-that-are-not-its-own.md) | A memory guest reads an earlier guest's pages, or an old disk's |
| [N602](602-n602-a-recovery-forgets-whose-pages-it-has.md) | A recovery forgets which memory guest its pages belong to |
| [N603](603-n603-an-early-copy-of-a-recovered-disk.md) | An early copy of a recovered disk accepts a guest that has swapped out since |
| [N610](610-n610-a-forgotten-hand-over.md) | A restored etcd makes spaced losses look like a joint one |
| [N611](611-n611-every-witness-of-a-term-is-down.md) | Every witness of a term is down |
| [N612](612-n612-an-incarnation-that-only-a-host-heard.md) | An incarnation that only a host heard is issued again |
| [N613](613-n613-a-joint-loss-admitted-too-early.md) | A joint loss is admitted in an incarnation that was issued twice |
| [N614](614-n614-two-forgotten-drains-wait-for-each-other.md) | Two forgotten drains wait for each other |
| [N615](615-n615-a-host-keeps-a-pool-node-committing.md) | A host keeps a pool node committing without pause |
| [N616](616-n616-a-full-node-stays-silent.md) | A full pool node stays silent after a reboot |
| [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md) | A pool disk that is a moment old, beside an empty one |
| [N620](620-n620-a-drained-node-passes-for-a-member.md) | A drained node and an empty one pass for the whole pool |
| [N621](621-n621-new-nodes-pass-for-the-pool.md) | New pool nodes pass for the whole pool |
| [N622](622-n622-a-repair-leaves-the-manifest-behind.md) | A repair leaves the manifest behind |
| [N623](623-n623-slower-syncs-still-stop-a-start.md) | Slower syncs still stop a start |
| [N624](624-n624-only-etcd-has-a-vms-record.md) | Only etcd has a VM's record |
| [N625](625-n625-an-emptied-etcd-hides-a-drain.md) | An emptied etcd hides a drain from `pool rm` |
| [N631](631-n631-an-unheard-run-hides-a-write.md) | A run that nobody heard of hides a later write |
| [N632](632-n632-a-recovery-deletes-a-returning-disks-pages.md) | A recovery deletes pool pages of the disk that comes back |
| [N641](641-n641-new-data-takes-a-lost-disks-room.md) | New data takes the room for a lost disk's copies |
| [N650](650-n650-nested-guests-pin-pages.md) | KVM pins pages of paged RAM for a nested guest |
| [N651](651-n651-a-deleted-migration-blocker.md) | A QEMU whose blocker is deleted migrates without its swap disk |
| [N652](652-n652-a-daemon-in-its-own-pid-namespace.md) | A daemon in a PID namespace of its own cannot know who holds a VM |
| [N653](653-n653-a-neighbour-breaks-a-handshake.md) | A neighbour breaks every handshake of a disk's holder |
| [N654](654-n654-a-refused-disk-stops-the-guest.md) | A refused vhost-user disk stops a paged guest |
| [N655](655-n655-what-a-qemu-leaves-behind.md) | After a reboot, the whole group can read what a QEMU left on its swap disk |
| [N656](656-n656-a-claim-that-outlives-its-pages.md) | A hypervisor that left no page keeps its claim to the next user's |
| [N660](660-n660-guests-lose-their-pace-on-slow-syncs.md) | Guests lose their pace on a disk with slow syncs |
| [N661](661-n661-a-thread-is-bound-for-life-without-a-crash.md) | A guest's new thread is bound to one core, without any crash |
| [N662](662-n662-a-pool-that-turns-slow-causes-refusals.md) | A pool that turns slow causes refusals |
| [N670](670-n670-an-unchanged-catalog-seems-to-grow.md) | An unchanged catalog seems to grow |
| [N671](671-n671-commands-deny-a-vm-that-etcd-has-forgotten.md) | Commands deny a VM that etcd has forgotten |
| [N672](672-n672-invented-hosts-fill-a-pool-nodes-journal.md) | Invented hosts fill a pool node's journal |
| [N680](681-n680-commands-deny-a-vm-that-etcd-forgot.md) | Commands deny a VM that etcd has forgotten |
| [N682](682-n682-a-stand-in-disk-takes-pages-from-the-pool.md) | A start on an empty folder takes pages out of the pool |
| [N691](691-n691-a-removal-that-etcd-cannot-prove.md) | A removed VM returns although etcd took part in its removal |
| [N692](692-n692-garbage-stays-after-a-recovery.md) | Garbage stays in the pool after a recovery |
| [N693](693-n693-a-pool-page-is-lost-beside-misreads.md) | A pool page is lost beside misreads and a retirement (a mistake of the check) |
| [N694](694-n694-a-pool-page-is-lost-with-its-hosts-disk.md) | A pool page is lost with its host's disk (a mistake of the check) |
| [N700](700-n700-a-holder-destroys-what-is-refilled.md) | A holder destroys a segment that is refilled through it |
| [N701](701-n701-a-forged-summary.md) | A recovery believes a forged summary |
| [N702](702-n702-a-host-takes-reserved-room.md) | A host's key takes room that others have reserved |
| [N703](703-n703-a-message-costs-fifty-times-its-size.md) | A message costs fifty times its size |
| [N704](704-n704-a-page-is-lost-when-two-disks-fail-after-a-join.md) | A page in memory is lost when two disks fail just after a join |
| [N705](705-n705-a-write-is-refused-while-parts-get-through.md) | A write is refused while a catalog's parts get through |
| [N710](710-n710-any-key-fills-or-floods-etcd.md) | Any node's key fills or floods etcd |
| [N711](711-n711-an-external-etcds-certificates-expire.md) | An external etcd's certificates expire without a warning |
| [N712](712-n712-any-two-keys-retire-a-node.md) | Others than the operator retire a node |
| [N713](713-n713-a-revoked-key-at-a-members-address.md) | A revoked key still works at its member's address |
| [N720](720-n720-a-node-that-looks-new-vouches-for-its-partner.md) | An emptied node that looks new vouches for its emptied partner |
| [N721](721-n721-a-witness-drains.md) | A witness drains, and takes a term with it |
| [N722](722-n722-a-returning-peer-pairs-with-a-replaced-daemon.md) | A returning peer pairs with a daemon that was replaced |
| [N740](740-n740-a-forgotten-start-fences-the-next.md) | A start that etcd has forgotten fences the next one |
| [N741](741-n741-a-moved-host-is-taken-for-the-replaced-one.md) | A host that has just moved is taken for the machine that it replaced |
| [N742](742-n742-one-peers-refusal-is-never-believed.md) | One peer refuses a pool node for good |
| [N743](743-n743-a-drain-that-one-peer-saw-end.md) | A drain that only one peer saw end never ends again |
| [N744](744-n744-a-recovery-meets-pages-of-an-unknown-vm.md) | A recovery meets the pages of a VM that nothing lists |
| [N745](745-n745-a-host-makes-its-first-change-by-itself.md) | A host makes its first change by itself, and so makes the real disk old |
| [N746](746-n746-a-copy-with-a-million-holes.md) | A copy with a million holes stops a pool node |
| [N760](760-n760-new-data-takes-the-room-of-a-silent-node.md) | New data takes the room for a silent node's copies |
| [N761](761-n761-the-cache-hides-a-bad-block.md) | The kernel's cache hides a bad block from the scrub |
| [N763](763-n763-a-zeroed-slot-passes-for-half-a-refill.md) | A slot that damage has zeroed passes for half a refill |
| [N764](764-n764-a-marker-confirms-another-disk.md) | A rollback marker confirms a disk that it was not written for |
| [N765](765-n765-emptied-nodes-take-themselves-for-the-pool.md) | Emptied pool nodes take themselves for the whole pool |
| [N766](766-n766-a-joint-loss-is-forgotten.md) | A joint loss is forgotten |
| [N768](768-n768-a-start-that-never-served-holds-up-a-recovered-disk.md) | A start that never served holds up a recovered disk |
| [N769](769-n769-a-new-host-serves-before-the-pool-knows-its-secret.md) | A new host serves before the pool knows its secret |
| [N770](770-n770-a-guest-that-keeps-storing-never-shrinks.md) | A guest that keeps storing never gives a frame back |
| [N771](771-n771-a-cap-and-an-absent-guest.md) | Under a cap, an absent guest keeps a new one from getting any frame |
| [N772](772-n772-a-domain-does-not-wait-for-the-daemon.md) | A domain with a swap disk does not wait for the daemon |
| [N773](773-n773-two-domains-get-one-name.md) | Two domains get the same name for their VMs |
| [N774](774-n774-a-holder-is-forgotten-with-its-vm.md) | A host that starts without a VM forgets who holds it |
| [N775](775-n775-a-guest-stays-paused-after-an-outage.md) | A guest with a swap disk stays paused after an outage |
| [N785](785-n785-a-core-dump-holds-secrets.md) | A core dump holds secrets |
| [N786](786-n786-an-unread-log-stops-a-daemon.md) | A log that nobody reads stops a daemon |
| [N787](787-n787-the-watchdog-misses-a-hung-shard.md) | The watchdog misses a hung shard |
| [N788](788-n788-localhost-listens-everywhere.md) | An etcd member's `localhost` listens on every address |
| [N789](789-n789-init-misreads-an-ipv6-address.md) | `init` misreads an IPv6 address |
| [N790](790-n790-changes-queue-without-a-limit.md) | Changes wait for their turn without a limit |
| [N791](791-n791-one-number-for-two-pool-nodes.md) | One number for two pool nodes |
| [N792](792-n792-the-reported-room-is-refused.md) | A VM of the reported room is refused |
| [N793](793-n793-a-revocation-meets-an-election.md) | The revocation of a member fails in the election that it causes |
| [N800](800-n800-a-host-that-cannot-read-refuses-writes.md) | A host that cannot read its disk refuses writes |
| [N802](802-n802-a-failing-read-is-given-up-early.md) | A read that fails is given up before its 2 s are over |
| [N803](803-n803-a-host-holds-up-a-drain.md) | A host's key keeps a drain from ending |
| [N812](812-n812-lost-pages-freeze-dead-space.md) | Lost pages keep a full pool from reusing dead space |
| [N810](810-n810-two-copies-differ-in-an-unanswered-write.md) | Two copies of a disk both count as current, and differ in a write |
| [N811](811-n811-a-recovery-resets-a-guests-count.md) | A recovery makes a memory guest forget its swap-outs |
| [N820](820-n820-a-neighbours-claim-outlives-an-empty-disk.md) | A neighbour's claim outlives an empty disk |
| [N821](821-n821-a-page-in-flight-has-no-owner.md) | A page that is still being committed has no owner |
| [N822](822-n822-an-unread-log-keeps-a-daemon-from-ending.md) | A log that nobody reads keeps a daemon from ending |
| [N823](823-n823-an-unread-log-stops-etcd.md) | A log that nobody reads stops an etcd member |
| [N813](813-n813-two-inits-at-once.md) | Two `init` at once mix their keys |
| [N814](814-n814-run-ends-a-detached-qemu.md) | `tierswap run` ends a QEMU whose wrapper returns first |
| [N815](815-n815-a-back-end-named-by-a-path.md) | A memory back end that is named by a path is left unpaged |
| [N816](816-n816-an-empty-ticket.md) | Commands send an empty ticket to a daemon that gives none |
| [N817](817-n817-records-outgrow-their-limits.md) | Records and manifests still outgrow their limits |
| [N818](818-n818-a-cancellation-undoes-a-later-drain.md) | A cancellation undoes a later drain |
| [N819](819-n819-an-arrived-guest-is-killed.md) | A guest that has arrived paused is killed for a later loss |
| [N825](825-n825-waiting-domains-hold-up-others.md) | Domains that wait for etcd hold up guests that need none |
| [N826](826-n826-half-a-change-stops-a-guest.md) | Half of a `vm set` stops a guest that lost no page |
| [N824](824-n824-a-new-key-without-the-revocations.md) | A pool node that has its new key, but not the revocations, is refused |
| [N830](830-n830-a-hosts-key-answers-as-a-member.md) | A host's key answers as an etcd member |
| [N831](831-n831-requests-pile-up-in-etcd.md) | One key's requests pile up in etcd |
| [N840](840-n840-a-third-record-leaves-with-its-node.md) | A third record leaves with its node |
| [N841](841-n841-a-slow-etcd-is-taken-for-down.md) | A slow etcd is taken for one that is down |
| [N842](842-n842-etcd-forgets-the-second-daemon.md) | etcd forgets the second daemon |
| [N843](843-n843-a-lie-makes-a-node-deaf.md) | A lie makes a node deaf to honest refusals |
| [N844](844-n844-a-pool-that-the-config-denies.md) | A host uses a pool that its config denies |
| [N850](850-n850-a-third-copy-watches-the-wrong-holder.md) | A third copy watches the wrong holder |
| [N851](851-n851-a-delayed-change-undoes-a-later-one.md) | A delayed `vm set` undoes a later one |
| [N852](852-n852-run-kills-a-paged-guest.md) | `tierswap run` kills a paged guest, and spares an unpaged one |
| [N853](853-n853-the-wrong-block-is-paged.md) | An NVDIMM is paged in place of the RAM, and a DIMM is missed |
| [N860](860-n860-two-nodes-keep-each-other-checking.md) | Two nodes keep each other checking a block that neither can read |
| [N861](861-n861-a-forged-block-replaces-a-damaged-one.md) | A forged block replaces a damaged one |
| [N862](862-n862-no-room-is-kept-for-a-partner-that-was-vouched-for.md) | No room is kept for a partner that a third node had vouched for |
| [N870](870-n870-a-forged-slot-stops-a-host.md) | A forged slot stops a running host |
| [N871](871-n871-a-drain-believes-one-node.md) | A drain leaves a catalog with a liar alone |
| [N872](872-n872-a-node-says-that-it-is-retired.md) | A pool node writes its own retirement into catalogs |
| [N873](873-n873-signatures-take-the-reserve.md) | Signatures of refills use up a full node's reserve |
| [N874](874-n874-a-moved-node-is-taken-for-dead.md) | `host rm` and `pool rm` take a moved node for dead |
| [N875](875-n875-a-retired-node-never-joined.md) | A node that was retired by force is recorded as one that never joined |
| [N876](876-n876-tombstones-without-a-pool.md) | A host without a pool never sweeps its tombstones |
| [N877](877-n877-a-cancelled-drain-returns.md) | An old disk brings back a host's cancelled drain |
| [N878](878-n878-two-waits-that-do-not-show.md) | Two waits do not show in the metrics or in `status` |
| [N879](879-n879-a-leaving-page-counts-as-in-the-pool.md) | A page that is leaving the pool still counts as in it |
| [N880](880-n880-an-old-disk-with-its-marker.md) | An old disk that comes with its rollback marker can pass for current |
| [N890](890-n890-a-forged-slot-reads-another-vms-page.md) | A forged slot gives a VM another VM's page |
| [N891](891-n891-an-unanswered-write-still-appears-late.md) | An unanswered write still appears late |
| [N892](892-n892-deaf-to-one-honest-refusal.md) | A lie makes a node deaf to one honest refusal |
| [N893](893-n893-an-earlier-third-record-leaves.md) | A third record from before a drain leaves with its node |
| [N895](895-n895-a-current-disk-is-outrun-by-itself.md) | A current disk is given up for its own last change |
| [896](896-a-count-of-pool-pages-goes-out-of-date.md) | The campaign's count of pool pages could go out of date (not a bug) |
| [N897](897-n897-a-copy-on-another-machine-deletes-pool-pages.md) | A start on a copy of the disk, on another machine, deletes the pool pages of living guests |
| [N898](898-n898-an-old-copy-takes-a-resting-guests-claim.md) | An old copy of the disk takes a resting guest's claim away |
| [N899](899-n899-a-shortage-of-memory-stops-a-guest.md) | A moment without memory stops a guest |
| [N900](900-n900-a-moved-disk-forgets-its-quota.md) | A domain's swap disk gets its old quota back on another host |
| [N901](901-n901-an-absent-node-has-the-last-third-record.md) | An absent node has the last third record |
| [N902](902-n902-a-new-guest-waits-for-etcd.md) | A new memory guest waits for etcd |
| [N903](903-n903-a-child-of-qemu-cannot-read-at-some-addresses.md) | A child of QEMU cannot read into some of its own memory |
| [N910](910-n910-a-drained-node-that-ran-again.md) | A drained node that ran again is dropped with its catalogs |
| [N911](911-n911-a-counter-passes-for-a-list-of-members.md) | A counter in etcd lets two emptied nodes pass for the pool |
| [N912](912-n912-a-node-erases-its-report-of-a-drain.md) | A pool node that moves erases its own report of a drain |
| [N913](913-n913-a-second-drain-waits-for-a-catalog.md) | A second drain waits for a catalog that never comes |
| [N914](914-n914-a-replaced-daemon-deletes-pool-pages.md) | A replaced daemon deletes pool pages that its successor needs |
| [N915](915-n915-no-room-is-reclaimed-without-a-majority.md) | No pool space is reclaimed without a majority of the pool |
| [N916](916-n916-holes-between-sizes-of-extent.md) | A damaged last copy is not copied to a node with another size of extent |
| [N917](917-n917-copies-in-unlike-extents-count-as-single.md) | Damaged copies in unlike extents count as single |
| [N918](918-n918-the-record-of-a-sweep-is-too-large.md) | The record of a sweep is too large for a host with many VMs |
| [N920](920-n920-etcd-forgets-a-hosts-second-daemon.md) | etcd forgets a host's second daemon, and the first takes a write |
| [N921](921-n921-the-markers-counter-is-put-down-to-another-machine.md) | The rollback marker's counter is put down to a replaced machine |
| [N922](922-n922-a-copy-takes-pages-back.md) | A run on a good copy takes pages back, and so makes the original old |
| [N923](923-n923-a-write-is-held-by-an-unconfirmed-host.md) | After a restart without etcd, a write can be held and never refused |
| [N940](940-n940-third-copies-count-as-a-hosts-use.md) | Third copies count as a host's use, and its writes are refused |
| [N941](941-n941-a-repair-takes-the-reserve-first.md) | A repair takes the reserve first, and writes are refused |
| [N950](950-n950-another-socket-folder.md) | A start with another socket folder frees a living guest's pages |
| [N951](951-n951-vm-show-describes-a-namesake.md) | `vm show` describes one VM, and `vm rm` removes another |
| [N952](952-n952-a-half-replayed-member-list.md) | A half-replayed list of members keeps etcd down |
| [N953](953-n953-a-read-overtakes-an-abandoned-write.md) | A read overtakes a write whose client has hung up |
| [N954](954-n954-a-migration-onto-a-lost-disk.md) | A migration succeeds although the target has lost the disk's copy |
| [N955](955-n955-an-encoded-name-is-denied.md) | The API denies a VM whose name is percent-encoded |
| [N956](956-n956-a-guest-is-stopped-at-a-limit-on-files.md) | A daemon that is short of descriptors stops guests |
| [N957](957-n957-an-unwritable-log-aborts-qemu.md) | A warning that cannot be written aborts a paged QEMU |
| [N958](958-n958-ram-that-a-script-hides.md) | `tierswap run` leaves RAM unpaged that a script or a file describes |
| [N959](959-n959-a-domain-does-not-wait-for-its-disk.md) | A domain fails to start if the daemon ends just then |
| [N960](960-n960-pool-rm-trusts-a-failed-disk.md) | `pool rm` counts copies on a disk that has failed |
| [N961](961-n961-a-lock-file-makes-the-first-change.md) | A run on an empty folder records a VM as memory, and so makes the real disk old |
| [N970](970-n970-pages-on-unknown-pool-nodes.md) | Pages on pool nodes that their host has not heard of are reported lost |
| [N971](971-n971-a-pool-read-is-given-up-early.md) | A pool read that fails is given up before its 2 s are over |
| [N972](972-n972-an-older-copy-of-the-folder.md) | Commands from an older copy of the folder overlook a later node |
| [N973](973-n973-revoking-one-of-two-members.md) | Revoking one of two etcd members takes etcd down |
| [N974](974-n974-a-forgotten-drain-of-a-host.md) | A host forgets its drain if etcd does while it is down |
| [N975](975-n975-a-shared-file-without-a-name.md) | A paged guest whose RAM is a shared file without a name migrates as zeros |
| [N976](976-n976-a-paged-guest-moves-onto-a-lost-disk.md) | A paged guest's migration succeeds although the target has lost its pages |
| [N980](980-n980-a-dropped-refill-is-never-mended.md) | A copy whose disk dropped a refill is never mended |
| [N981](981-n981-a-swept-tombstone.md) | A removed VM returns once its tombstone is swept |
| [N990](990-n990-empty-segments-stay-for-good.md) | Empty segments stay for good after a catalog without a third record |
| [N991](991-n991-a-long-free-is-refused.md) | A long free is refused although it advances |
| [767](767-a-disk-waits-for-the-copy-that-ran.md) | A disk waits for an earlier copy that has run (not a bug) |
| [777](777-a-pending-stop-outlasts-the-healing.md) | A host's one stop comes after the cluster has healed (not a bug) |
| [778](778-a-read-waits-for-a-drained-node.md) | A read of a lost page waits for a drained node that etcd lists again (not a bug) |
| [977](977-a-late-answer-exposes-an-old-disk.md) | A host stops once when a late answer exposes its old disk (not a bug) |
| [992](992-a-sharing-test-depended-on-its-seed.md) | A test of sharing depended on its random stream (not a bug) |
| [N724](724-n724-a-replaced-machine-with-its-marker.md) | A replaced machine that has not rebooted starts if nobody answers in time |
| [N725](725-n725-vm-show-gives-up-on-a-busy-host.md) | `vm show` gives up on a host that is busy for a moment |
| [854](854-a-test-took-one-status-for-the-whole.md) | A test took one `status` for the whole (not a bug) |
| [855](855-qemu-loses-stores-of-a-busy-guest.md) | QEMU's emulation loses stores of a busy guest that migrates (not a bug) |
| [N857](857-n857-a-refused-write-of-a-copy-is-read.md) | A refused write of an incoming copy is read later |
| [N856](856-n856-pool-rm-reports-from-an-old-inventory.md) | `pool rm` reports a loss from an old inventory |
| [N858](858-n858-a-manifest-stops-a-tiny-pool-node.md) | A large manifest stops a tiny pool node that is full |
| [859](859-suspicions-that-were-only-read.md) | Suspicions that were only read (not reproduced) |
| [723](723-races-in-the-process-tests.md) | Races in the process tests (not a bug) |
| [N706](706-n706-a-kept-connection-counts-as-etcd.md) | A stale connection or key counts as etcd's silence |
| [N707](707-n707-a-later-pool-is-called-unreachable.md) | A pool that a host does not use is called unreachable |
| [N708](708-n708-a-short-list-of-hosts.md) | `host ls` passes a short list for the whole |
| [N709](709-n709-an-empty-number-names-node-0.md) | An empty or padded number names another node |
| [N714](714-n714-a-copied-folder-shares-its-markers.md) | A copy of a folder of `up` ruins the original |
| [N715](715-n715-a-record-outgrows-a-swap.md) | A node's record in etcd grows until it cannot be written |
| [N716](716-n716-a-secret-is-overwritten.md) | `host add` overwrites a living host's secret |
| [N717](717-n717-a-revocation-gives-up-on-etcd.md) | A revocation gives up on etcd at once |
| [N718](718-n718-run-harms-its-neighbours.md) | The fixes of `tierswap run` harm a neighbour, or hang its caller |
| [N919](919-n919-pool-nodes-starve-etcd.md) | Pool nodes and hosts starve an etcd member on their machine |
| [N719](719-n719-a-live-daemon-vouches-for-a-lost-disk.md) | A running daemon vouches for a disk that is gone |
| [N924](924-n924-a-hidden-partner-hides-a-joint-loss.md) | Two emptied pool nodes admit no joint loss if etcd hides one from the other |
| [N942](942-n942-a-restarted-host-keeps-its-neighbour-out.md) | A restarted host keeps its neighbour out of the pool |
| [N943](943-n943-a-former-history-of-etcd-wins.md) | One disk from before a restore of etcd undoes all its later writes |
| [N925](925-n925-an-emptied-node-waits-for-a-newcomer.md) | An emptied pool node waits for a newcomer while another node is dead |
| [N944](944-n944-a-former-disk-passes-the-marker.md) | A member's disk from before etcd was emptied passes its rollback marker |
| [N945](945-n945-an-older-release-is-not-refused.md) | Retirements and etcd's members do not refuse an older release |
| [N946](946-n946-a-kill-during-the-first-start.md) | A member that is killed as it writes its first log never starts |
| [N947](947-n947-a-full-etcd-is-called-healthy.md) | A full etcd is called healthy, and the runbook has no remedy |
| [N948](948-n948-a-revocation-beside-a-reboot.md) | The advice of `keys revoke` never ends while another member has rebooted |
| [N794](794-n794-a-second-replacement-drops-a-variant.md) | A second replacement drops the variant that has a record |
| [N881](881-n881-a-clone-in-the-same-slot.md) | A clone in its disk's slot takes pages back |
| [N982](982-n982-two-replaced-daemons-take-both-copies.md) | Two replaced daemons take both copies of a page (a mistake of the check) |
| [N993](993-n993-a-member-joins-under-a-removed-id.md) | A member joins under an id that was removed |
| [N994](994-n994-a-late-post-on-another-host.md) | A late `POST` adds a name that was removed on another host |
| [N995](995-n995-vm-show-misses-a-silent-namesake.md) | `vm show` describes an older namesake while the newer one's host and etcd are down |
| [N996](996-n996-host-rm-retires-a-starting-host.md) | `host rm --force` retires a starting host for which guests wait |
| [N997](997-n997-a-segment-vanishes-under-the-compactor.md) | A host crashes if a segment goes while the compactor looks at it |

## Found at or after 0.2.0

Independent testers (models) found X, Y and Z: lost data and wrong answers, crashes and hangs, and other broken promises. K marks those that this journal already knew.

| Bug | What happened |
|---|---|
| [X1](1001-x1-a-misread-is-written-over-other-pages.md) | One misread during a write destroys the pages beside it |
| [X2](1002-x2-a-misread-is-written-over-the-journal.md) | Two misreads during a write destroy both copies of the journal |
| [X3](1003-x3-a-start-writes-a-misread-back.md) | A start writes a misread back |
| [X4](1004-x4-the-runbooks-copy-leaves-a-blank-disk.md) | The runbook's copy leaves a blank disk when it is pasted twice, or lacks ddrescue |
| [X5](1005-x5-the-runbooks-copy-pads-an-unfinished-copy.md) | The runbook's lines pad an unfinished copy, and the host serves from it |
| [X6](1006-x6-a-dead-daemons-write-lands-on-its-successor.md) | A dead daemon's writes land on its successor's journal |
| [X7](1007-x7-a-reload-onto-a-copy-gives-up-pages.md) | A reload onto a copy of the NVM kills the daemon, and gives up the local pages |
| [X8](1008-x8-a-reload-onto-a-damaged-journal.md) | A reload onto a damaged journal kills the good daemon |
| [X9](1009-x9-a-reload-leaves-a-bad-journal-block.md) | A reload leaves a bad journal block as it is |
| [X10](1010-x10-plugged-ivshmem-gets-private-memory.md) | A hot-plugged ivshmem device gets private memory |
| [X11](1011-x11-dimm-on-a-peers-memfd.md) | A DIMM or NVDIMM on a peer's memfd gets private memory |
| [X12](1012-x12-khugepaged-zeroes-swapped-pages.md) | On Linux 6.1, khugepaged puts zeros in place of swapped-out pages |
| [X13](1013-x13-closed-stderr-becomes-guest-ram.md) | With its standard streams closed, QEMU writes its messages into the guest's RAM |
| [X14](1014-x14-a-delayed-delete-ignores-its-ticket.md) | A delayed DELETE ignores its ticket |
| [X15](1015-x15-a-restart-skips-the-catch-up.md) | A restart during a catch-up deletes pool pages |
| [X16](1016-x16-a-restart-undoes-a-read.md) | A restart during a catch-up changes a page that was read |
| [X17](1017-x17-dead-records-block-second-copies.md) | A stopped host's dead records block second copies |
| [X18](1018-x18-a-returning-drive-exceeds-a-quota.md) | A returning drive takes a VM over its quota |
| [X19](1019-x19-an-unreadable-record-log-counts-as-empty.md) | A witness that cannot read its record log says that it has lost nothing |
| [X20](1020-x20-a-misread-record-passes-for-a-torn-one.md) | A witness that misreads its last record once takes it for a torn one |
| [X21](1021-x21-a-start-ignores-a-restore.md) | A start ignores a restore that is announced during its wait |
| [X22](1022-x22-a-restore-during-the-wait-for-the-pool.md) | A start ignores a restore that is announced while it waits for the pool |
| [X23](1023-x23-a-replaced-host-answers-its-client.md) | A replaced host gives its connected client old pages |
| [X24](1024-x24-a-recovery-believes-a-damaged-vm-record.md) | A recovery believes a VM's damaged record in etcd |
| [X25](1025-x25-a-damaged-etcd-database-spreads.md) | One member's damaged database is believed and copied |
| [X26](1026-x26-a-bad-bit-hides-a-restore.md) | A bad bit in a sole member's database hides a restore |
| [X27](1027-x27-lost-writes-pass-for-a-cold-start.md) | Two old etcd disks pass for a cold start |
| [X28](1028-x28-a-damaged-log-passes-for-whole.md) | A damaged etcd log is cut, and passes for whole |
| [X29](1029-x29-the-first-start-file-lets-an-empty-member-vote.md) | The file `first_start` lets an empty member vote |
| [Y1](1101-y1-migrated-guest-aborts-the-daemon.md) | A migrated guest with a balloon aborts its host's daemon |
| [Y2](1102-y2-disk-reads-abort-the-daemon.md) | A migrated guest that reads an NBD disk aborts its host's daemon |
| [Y3](1103-y3-plugged-display-ends-the-guest.md) | Plugging in a display ends a paged guest |
| [Y4](1104-y4-forced-removal-leaves-qemu-hanging.md) | A forced removal of a swap disk leaves its QEMU hanging |
| [Y5](1105-y5-migration-fills-a-swap-disks-quota.md) | A migration fills a busy swap disk's quota |
| [Y6](1106-y6-exited-guests-use-up-the-budget.md) | Beside a stopped guest, each guest that exits takes its memory with it |
| [Y7](1107-y7-a-newcomer-gets-no-memory.md) | Beside a stopped guest, a full host admits a guest and gives it nothing |
| [Y8](1108-y8-after-restart-stopped-borrower-starves-its-lender.md) | After a restart, a stopped borrower starves its lender |
| [Y9](1109-y9-swap-rate-makes-start-wait-for-etcd-without-end.md) | A swap rate makes a start wait for etcd without end |
| [Y10](1110-y10-domain-sets-anothers-swap-rate.md) | A domain sets the swap rate of another user's VM |
| [Y11](1111-y11-another-user-gets-hot-pages.md) | Another user is given a guest's hot pages |
| [Y12](1112-y12-a-restart-closes-the-socket-folder.md) | A restart or reload under the unit ends the guests that arrive during it |
| [Y13](1113-y13-a-refused-reload-locks-hypervisors-out.md) | A refused reload locks every hypervisor out |
| [Y14](1114-y14-a-host-without-its-address-serves-nobody.md) | A host that has lost its address or its name server cannot restart |
| [Y15](1115-y15-a-reload-onto-a-taken-port-leaves-no-daemon.md) | A reload onto a port that is taken leaves no daemon |
| [Y16](1116-y16-a-reload-gives-up-on-a-slow-exit.md) | A reload gives up while the kernel is still freeing the old daemon's memory |
| [Y17](1117-y17-a-reload-during-a-slow-write-leaves-no-daemon.md) | A reload during a slow write leaves no daemon |
| [Y18](1118-y18-a-reload-misses-a-wrong-secret-after-a-checkpoint.md) | Just after a checkpoint, a reload with a wrong secret kills the running daemon |
| [Y19](1119-y19-a-misread-stays-in-the-page-cache.md) | A misread stays in the page cache |
| [Y20](1120-y20-a-pool-nodes-misread-stays-in-its-cache.md) | A pool node's misread stays in its cache |
| [Y21](1121-y21-a-misread-fails-every-later-start.md) | Misreads at one start fail every later start |
| [Y22](1122-y22-slow-pool-reads-snowball.md) | A burst of reads from slow pool disks is never answered |
| [Y23](1123-y23-a-ring-without-memory-aborts-the-daemon.md) | A daemon aborts when io_uring is short of memory |
| [Y24](1124-y24-a-damaged-member-never-catches-up.md) | A member with a damaged disk never catches up |
| [Y25](1125-y25-a-kill-during-a-rejoin-stops-etcd.md) | A member that is killed as it rejoins stops etcd |
| [Y26](1126-y26-alone-cuts-a-damaged-log.md) | `--alone` cuts a damaged log, and etcd takes no writes |
| [Y27](1127-y27-the-last-emptied-member-is-stranded.md) | The runbook's steps for empty disks strand the last member |
| [Y28](1128-y28-a-member-takes-anothers-backup.md) | A member takes another's backup |
| [Y29](1129-y29-a-read-only-config-makes-each-reboot-a-restore.md) | With a read-only config folder, each reboot of a member is a restore |
| [Y30](1130-y30-a-member-with-closed-streams-announces-a-restore.md) | An etcd member that starts with its standard streams closed answers nobody, and then announces a restore |
| [Y31](1131-y31-the-api-answers-after-its-30-seconds.md) | A change that nobody can record gets no answer |
| [Z1](1201-z1-two-domains-cannot-restart-together-under-low-cap.md) | Two domains cannot restart together under a low cap |
| [Z2](1202-z2-a-domain-with-a-dimm-cannot-be-restored.md) | A domain with its own VM and a plugged DIMM cannot be restored |
| [Z3](1203-z3-revert-counts-plugged-dimm-twice.md) | A revert counts a plugged DIMM twice |
| [Z4](1204-z4-shared-dimm-is-accepted.md) | A DIMM in a shared file is accepted, and bars a restore |
| [Z5](1205-z5-revert-ends-unpaged-domain-on-draining-host.md) | A revert ends an unpaged domain on a draining host |
| [Z6](1206-z6-a-host-cut-from-one-node-is-refused.md) | A host that is cut from one pool node is refused for good |
| [Z7](1207-z7-one-slow-pool-disk-stalls-every-host.md) | One slow pool disk stalls every host |
| [Z8](1208-z8-a-dead-pool-node-refuses-overwrites.md) | Overwrites are refused beside room just after a pool node has died |
| [Z9](1209-z9-wrong-bytes-are-an-error-at-once.md) | A local page that is misread is an error at once |
| [Z10](1210-z10-a-misread-pool-page-is-an-error-at-once.md) | A pool page that is misread is an error at once |
| [Z11](1211-z11-local-pages-are-refused-without-the-pool.md) | Overwrites of local pages are refused after the pool died during a demotion |
| [Z12](1212-z12-a-stalled-drive-refuses-overwrites-of-pool-pages.md) | A stalled drive has overwrites of pool pages refused |
| [Z13](1213-z13-a-stalled-drive-refuses-writes-without-a-pool.md) | A stalled drive has writes refused on a host without its pool |
| [Z14](1214-z14-a-stalled-drive-refuses-writes-beside-a-trim.md) | A stalled drive has writes refused beside another VM's trim |
| [Z15](1215-z15-a-reboot-of-etcd-and-a-witness-stops-writes.md) | A reboot of etcd and one witness stops writes while another is down |
| [Z16](1216-z16-lost-pool-pages-stay-charged.md) | Lost pool pages stay charged to their VM's quota |
| [Z17](1217-z17-a-rebooted-host-keeps-dead-segments.md) | A rebooted host keeps the pool space of its dead guests |
| [Z18](1218-z18-third-copies-stay-beside-a-slow-disk.md) | Third copies stay beside a slow disk |
| [Z19](1219-z19-refused-dimm-keeps-its-quota-for-minute.md) | A refused DIMM keeps its quota for a minute |
| [Z20](1220-z20-a-long-removal-fails-the-next-add.md) | Removing a large VM makes the next `vm add` fail |
| [Z21](1221-z21-minimum-that-does-not-fit-is-dropped.md) | A minimum that does not fit is dropped |
| [Z22](1222-z22-start-without-etcd-ignores-domains-limits.md) | A start without etcd ignores a domain's limits |
| [Z23](1223-z23-migration-under-new-name-drops-domains-limits.md) | A migration under a new name drops a domain's limits |
| [Z24](1224-z24-later-vm-gets-removed-namesakes-limits.md) | A later VM gets a removed namesake's limits |
| [Z25](1225-z25-domain-cannot-lift-its-swap-rate.md) | A domain cannot lift its swap rate |
| [Z26](1226-z26-vm-that-only-reads-spends-its-neighbours-write-budget.md) | A VM that only reads spends its neighbours' write budget |
| [Z27](1227-z27-dimm-with-an-early-back-end.md) | A DIMM whose back end was made early is not paged |
| [Z28](1228-z28-plugged-dimm-gets-too-little-memory.md) | A plugged DIMM gets too little memory |
| [Z29](1229-z29-dimms-limits-are-lost-at-restore.md) | A DIMM's limits are lost at a restore |
| [Z30](1230-z30-unpaging-never-brings-back-last-pool-page.md) | Unpaging never brings back the last pool page |
| [Z31](1231-z31-unpaging-fails-beside-full-nvm.md) | Unpaging fails beside a full NVM |
| [Z32](1232-z32-failed-unpaging-keeps-whole-ram-reserved.md) | A failed unpaging keeps the whole RAM reserved |
| [Z33](1233-z33-an-unpaged-domain-keeps-its-whole-ram.md) | A domain that was unpaged is restored with its whole RAM reserved |
| [Z34](1234-z34-unpaging-stopped-guest-succeeds-and-reports-failure.md) | Unpaging a stopped guest succeeds, and reports a failure |
| [Z35](1235-z35-debians-hosts-file-puts-nodes-on-loopback.md) | Debian's hosts file puts nodes on loopback |
| [Z36](1236-z36-members-with-ipv6-names-listen-on-ipv4.md) | Members whose names have only IPv6 addresses listen on IPv4 |
| [Z37](1237-z37-status-gives-a-host-anothers-order.md) | `status` lists a host under another host's order |
| [Z38](1238-z38-a-backup-is-renewed-in-its-place.md) | A copy of a certificate is renewed or replaced in its place |
| [Z39](1239-z39-a-replaced-machine-takes-the-address-back.md) | A replaced machine takes its host's address back |
| [Z40](1240-z40-the-advice-for-a-damaged-device-does-nothing.md) | The advice for a damaged `nvm_device` does nothing |
| [Z41](1241-z41-a-cut-link-shows-single-copies.md) | One cut link in the pool shows single copies for as long as it lasts |
| [Z42](1242-z42-a-bare-size-in-a-config.md) | `dram = 16` in a config means 16 bytes |
| [Z43](1243-z43-a-file-size-limit-ends-qemu-silently.md) | A file size limit ends a paged QEMU without a message |
| [K1](1301-k1-pinned-stores.md) | An eviction loses what another process writes into a guest's RAM |
| [K2](1302-k2-a-restarted-node-forgets-the-roots.md) | A pool node that restarts forgets what it has seen in etcd |
| [K3](1303-k3-the-safe-order-deletes-paged-guests-pages.md) | The safe order after a restore deletes pages that their guests could check |
| [K4](1304-k4-a-drained-witness-is-not-asked.md) | An old disk passes for current, although a drained witness knows better |
| [K5](1305-k5-a-deleted-marker-and-damage-cost-a-guest-its-pages.md) | A deleted marker and one bad bit cost a running guest all of its pages |
| [K6](1306-k6-a-replaced-clone-takes-the-host-back.md) | A replaced clone takes its host back |
| [K7](1307-k7-fuse-answers-the-read-back-from-a-cache.md) | A FUSE file system can answer the read-back from a cache |
| [K8](1308-k8-an-old-etcd-renews-a-replaced-hosts-lease.md) | An old etcd renews the lease of a replaced host without a pool |
| [K9](1309-k9-a-daemon-that-is-put-back-is-not-found-out.md) | A daemon that is put back with its machine is never found out |
| [K10](1310-k10-migration-succeeds-although-its-target-has-lost-pages.md) | A migration succeeds although its target has lost pages |
| [K11](1311-k11-an-old-disk-gives-up-current-pages.md) | A host on an old disk gives up local pages that are still current |
| [K12](1312-k12-a-power-loss-and-a-bad-sector-undo-a-swap-out.md) | A power loss and a bad sector undo an acknowledged swap-out |
| [K13](1313-k13-pool-rm-counts-outdated-copies.md) | `pool rm` counts copies that have missed a refill |
| [K14](1314-k14-guests-of-the-first-release.md) | A guest that 0.1.0 started lacks two later safeguards |
| [K15](1315-k15-a-marker-of-the-first-release-confirms-an-old-disk.md) | A marker of 0.1.0 confirms an old disk of the same length |
| [K16](1316-k16-one-dead-node-after-a-power-cut.md) | After a general power cut, one dead pool node keeps every host from serving |
| [K17](1317-k17-an-old-disk-after-a-cold-start-needs-an-order.md) | After a cold start of etcd, a host with an old disk waits for an order |
| [K18](1318-k18-drained-witnesses-need-an-order.md) | A host waits for an order after most of its witnesses have drained |
| [K19](1319-k19-one-dead-witness-beside-an-external-etcd.md) | With an external etcd, one dead pool node blocks a rebooted host |
| [K20](1320-k20-a-rebooted-quorum-waits-for-the-absent-member.md) | A rebooted quorum of etcd waits for the absent member |
| [K21](1321-k21-a-cold-start-stops-swap-disks-in-a-small-pool.md) | A cold start of etcd stops swap disks in a small pool with a node down |
| [K22](1322-k22-the-simulated-operator-gives-up-a-removal.md) | A moved host waits for a pool node that the simulated operator never retires (not a bug of the product) |
| [K23](1323-k23-a-returning-disk-needs-an-order-for-its-own-write.md) | A disk that comes back needs an order for its own unanswered write |
| [K24](1324-k24-a-drain-waits-in-a-full-pool.md) | A drain waits for room although a like node has joined |
| [K26](1326-k26-an-overwrite-in-flight-gets-no-answer.md) | An overwrite that is in flight when etcd fails gets no answer |
| [K27](1327-k27-hardware-memory-error-in-guests-notes-ends-daemon.md) | A hardware memory error in a guest's notes ends the daemon |
| [K32](1332-k32-recovered-disk-believes-holder-of-another-disk.md) | A recovered disk believes a holder of another disk |
| [K33](1333-k33-daemon-in-another-pid-namespace-takes-holder-for-dead.md) | A daemon in another PID namespace takes a holder for dead |
| [K35](1335-k35-silent-callers-keep-metrics-port-busy.md) | Silent callers keep a metrics port busy |
| [K36](1336-k36-a-member-named-for-loopback-listens-everywhere.md) | A member named `localhost.` listens on every address |
| [K37](1337-k37-a-forged-slot-drops-anothers-cached-page.md) | A forged slot takes another VM's page out of DRAM |
| [K38](1338-k38-unread-answers-outlast-a-revocation.md) | A thief's unread answers keep the rightful node from etcd |
| [K40](1340-k40-a-backed-host-is-refused.md) | A host is refused in its reserved room, beside one that overbooks |
| [K43](1343-k43-a-recovered-host-forgets-its-dead-segments.md) | A recovered host forgets which segments were dead |
| [K45](1345-k45-a-majority-of-the-pool-is-not-enough.md) | Writes are refused without etcd, although three pool nodes of five are up |
| [K50](1350-k50-a-forgotten-name-is-given-out-again.md) | After a restore of etcd, another host can take a living VM's name |
| [K52](1352-k52-no-lease-shows-only-while-a-client-waits.md) | `status` shows a missing lease only while a client waits |
| [K54](1354-k54-the-ports-of-added-nodes.md) | The ports of a node that is added to `up` are not reserved |
| [K80](1380-k80-two-failures-that-did-not-repeat.md) | A migration test failed once, and one count of lost pages was one too high |
| [K81](1381-k81-the-audit-starves-on-busy-cores.md) | The audit's scenarios time out on busy cores |
| [K83](1383-k83-two-checks-of-the-campaign-fail-now-and-then.md) | Two checks of the campaign fail now and then |
| [K86](1386-k86-a-median-of-too-few-writes.md) | A deep flood doubles a quiet VM's swap-outs |
| [K87](1387-k87-simulated-checks-near-their-limits.md) | Copying a small guest evicts a third of its pages |
| [K90](1390-k90-a-half-removed-vm-keeps-dead-segments.md) | Dead segments stay after the last VM is removed |
| [K91](1391-k91-a-cluster-passes-for-healed-too-early.md) | A host waits for an order after disks were lost in turn |
| [K98](1398-k98-a-readable-first-block-brings-refusals.md) | A disk that reads only its first block has writes refused |
| [K99](1399-k99-writes-time-out-before-repair-begins.md) | Writes time out before repair has begun |
| [K100](1400-k100-a-slow-count-refuses-a-hosts-records.md) | A member that lists slowly refuses a host's new records |
| [K101](1401-k101-too-many-removals-make-a-recovery-wait.md) | A recovery waits after more removals than a host remembers |
| [K102](1402-k102-an-unsaved-copy-waits.md) | A migration waits for a target that cannot save its swap disk |
| [K103](1403-k103-a-pool-node-whose-revocation-etcd-forgot.md) | A pool node stops if etcd has forgotten that its former key was revoked |
| [K104](1404-k104-a-late-member-is-killed-at-its-first-log.md) | A late member that is killed as it makes its first log never starts |
| [K105](1405-k105-an-unread-log-holds-up-a-failure.md) | An unread log holds up a daemon that is failing |
| [K106](1406-k106-a-failed-run-ends-the-wrong-qemu.md) | A failed `tierswap run` ends another's QEMU, or not its own |
| [K108](1408-k108-a-suspended-node-trusts-an-old-answer.md) | A suspended pool node trusts an old answer |
| [N1501](1501-n1501-a-paused-draining-node-deletes-the-last-copy.md) | A paused, draining pool node deletes the last copy |
| [N1502](1502-n1502-late-replies-overflow-a-stack.md) | Late replies of a pool node overflow a host's stack |
| [N1503](1503-n1503-pool-rm-takes-copies-of-zeros-for-good.md) | `pool rm` takes copies of zeros for good ones |
| [N1504](1504-n1504-a-hung-disk-shows-single-copies-for-ever.md) | A node whose disk hangs shows SINGLE_COPIES for ever |
| [N1505](1505-n1505-a-drain-counts-a-failed-disk-as-room.md) | `pool drain` counts a failed disk as room |
| [N1506](1506-n1506-a-connection-crawls-after-a-cut.md) | A connection crawls after a long cut |
| [N1507](1507-n1507-a-forced-removal-kills-a-guest-without-the-disk.md) | A forced removal kills a guest that has detached its swap disk |
| [N1510](1510-n1510-a-reloads-repair-has-unchecked-frames.md) | A reload's repair writes frames that it has not checked |
| [N1511](1511-n1511-a-misread-record-of-a-move-is-given-up.md) | A misread record of a move is given up for a bad one |
| [N1512](1512-n1512-two-equal-misreads-hide-a-record.md) | A witness believes two equal misreads of its record log |
| [N1513](1513-n1513-bad-start-marks-stop-the-log-scrub.md) | Bad start marks switch the journal's scrub off |
| [N1514](1514-n1514-damaged-pages-fail-slowly.md) | Reads of damaged local pages take 20 s to fail |
| [N1515](1515-n1515-cancelled-pool-reads-hold-up-live-ones.md) | Cancelled reads of slow pool disks hold up the live ones |
| [N1530](1530-n1530-a-fenced-witness-acknowledges-old-heads.md) | A witness that has fenced an epoch still acknowledges its heads |
| [N1531](1531-n1531-a-strict-umask-closes-the-way-to-the-sockets.md) | A start by hand under umask 077 closes the way to the sockets |
| [N1532](1532-n1532-a-damaged-record-passes-for-a-torn-one.md) | After a reboot, a witness takes a damaged last record for a torn one |
| [N1533](1533-n1533-a-start-script-closes-stderr.md) | A start script's closed stderr becomes the guest's RAM |
| [N1534](1534-n1534-status-advises-a-pool-rm-that-refuses.md) | `status` advises a `pool rm` that refuses |
| [N1535](1535-n1535-a-hole-in-the-last-block.md) | A hole in the last block gets a whole NVM file refused |
| [N1536](1536-n1536-a-reload-accepts-ports-that-collide.md) | A reload accepts two ports that no restart can open |
| [N1537](1537-n1537-pool-rm-of-a-hung-disk.md) | `pool rm` of a node whose reads hang never succeeds |
| [N1538](1538-n1538-a-padded-size-without-a-unit.md) | `dram = "16 "` still means 16 bytes |
| [N1550](1550-n1550-the-root-drops-a-copy-that-was-taken-back.md) | The root lists a drop that a catch-up has undone |
| [N1551](1551-n1551-a-start-outruns-the-node-that-knows.md) | A start does not wait for the one node that has seen a lost root |
| [N1552](1552-n1552-a-clone-takes-the-host-during-a-reboot.md) | A refused clone takes the host while the rightful machine reboots |
| [N1553](1553-n1553-a-restart-charges-an-answered-trim-again.md) | A restart charges an answered trim again |
| [N1554](1554-n1554-trust-disk-skips-the-catch-up.md) | trust-disk skips the catch-up of a disk that is known to be behind |
| [N1555](1555-n1555-an-interrupted-recovery-forgets-a-fork.md) | An interrupted recovery forgets that its disk had forked |
| [N1556](1556-n1556-a-damaged-vm-record-outlasts-a-recovery.md) | A VM's damaged record in etcd outlasts the recovery that puts the VM right |
| [N1557](1557-n1557-a-drained-nodes-root-is-not-heeded.md) | A recovery does not heed the root that a drained node has seen |
| [N1570](1570-n1570-a-former-disk-joins-a-new-history.md) | A confirmed disk of the former history joins a new one |
| [N1571](1571-n1571-trust-disk-passes-for-a-cold-start.md) | A member's `--trust-disk` passes for a cold start |
| [N1572](1572-n1572-a-leaders-snapshot-spreads-a-bad-bit.md) | A leader's snapshot spreads a bad bit |
| [N1573](1573-n1573-a-former-history-acknowledges-new-writes.md) | A member of a former history acknowledges new writes |
| [N1574](1574-n1574-a-stray-bit-behind-the-log-ends-the-checks.md) | A stray bit behind the log ends a member's checks |
| [N1590](1590-n1590-short-form-of-mem-lock.md) | `-overcommit mem-lock` is not refused |
| [N1591](1591-n1591-next-guest-waits-for-the-pool.md) | A restarted guest cannot swap out while the pool is away |
| [N1592](1592-n1592-a-guests-end-on-a-hung-drive-freezes-the-daemon.md) | A guest's end on a hung drive freezes the daemon |
| [N1593](1593-n1593-a-removal-on-a-hung-drive-freezes-the-daemon.md) | A removal on a hung drive freezes the daemon |
| [N1594](1594-n1594-reads-of-a-hung-drive-take-all-workers.md) | One swap disk's reads of a hung drive take all workers |
| [N1595](1595-n1595-a-real-time-thread-stalls-every-eviction.md) | A busy real-time thread stalls every eviction |
| [N1596](1596-n1596-a-late-fault-on-a-moving-page-ends-the-guest.md) | A late fault on a page that is being moved ends the guest |
| [N1597](1597-n1597-a-paged-domain-sets-a-swap-disks-rate.md) | A paged domain sets the swap rate of another user's swap disk |
| [N1598](1598-n1598-a-memory-guest-waits-for-stuck-workers.md) | A memory guest waits for workers that a hung drive holds |
| [N1599](1599-n1599-a-waiting-removal-is-half-visible.md) | A removal that waits for a hung drive is half visible |
| [N1650](1650-n1650-old-denials-make-a-moved-page-lost.md) | Old denials make a page that has moved count as lost |
| [N1651](1651-n1651-pool-rm-counts-dead-members.md) | `pool rm` counts dead members among the two that must remain |
| [N1800](1800-n1800-a-moving-page-is-taken-for-a-hole.md) | On Linux 6.1, a page that the kernel is moving is taken for a hole |
| [N1801](1801-n1801-a-hot-plug-at-the-limit-on-threads.md) | Paged memory ends a process that is at its limit on threads |
| [N1802](1802-n1802-an-unreadable-hint-ends-the-daemon.md) | A list of hot pages that cannot be read ends the daemon |
| [N1820](1820-n1820-a-damaged-commit-passes-for-torn.md) | A damaged last commit passes for torn, although a pool node knows of it |
| [N1821](1821-n1821-a-witness-does-not-save-a-root.md) | A witness that has a head without its catalog does not save the root |
| [N1822](1822-n1822-a-rebooted-witness-beside-a-lost-majority.md) | A recovery believes a rebooted witness beside two that have lost their disks |
| [N1823](1823-n1823-an-overloaded-host-prefetches.md) | An overloaded host prefetches |
| [N1840](1840-n1840-a-slowly-failing-pool-page-gets-no-answer.md) | A pool page whose drives are slow to fail gets no answer |
| [N1841](1841-n1841-a-copy-lands-after-its-host-is-retired.md) | A copy lands after its host is retired |
| [N1860](1860-n1860-a-new-host-needs-an-order-after-an-old-restore.md) | A new host needs an order long after a restore |
| [N1861](1861-n1861-a-replaced-pool-daemon-takes-segments.md) | A replaced pool daemon's copy counts for a put |
| [N1880](1880-n1880-a-failed-attempt-begins-a-needless-era.md) | A failed attempt to catch up begins a needless era |
| [N1881](1881-n1881-misread-record-logs-need-an-order.md) | Passing damage to three record logs makes a host wait for an order |
| [N1884](1884-n1884-read-ahead-uses-up-retries.md) | Failed read-ahead makes a later read an error at once |
| [N1900](1900-n1900-a-copy-is-blamed-for-earlier-evictions.md) | A test blames a copy for earlier evictions |
| [N1901](1901-n1901-one-misread-cuts-etcds-log.md) | One misread cuts the end off etcd's log |
| [N1902](1902-n1902-etcds-check-never-reads-the-drive.md) | A member's periodic check never reads its drive |
| [N1903](1903-n1903-a-slow-check-keeps-a-member-out.md) | A slow check keeps a lagging member out for ever |
| [N1904](1904-n1904-a-deleted-root-passes-for-a-restore.md) | Deleting a damaged root passes for a restore |
| [N1905](1905-n1905-room-is-older-than-promised.md) | `room_bytes` is older than ten seconds |
| [N1906](1906-n1906-a-test-kills-a-host-before-it-sees-a-hang-up.md) | A test kills a host before that has seen its client leave |
| [N1910](1910-n1910-an-interrupted-growth-gets-a-disk-refused.md) | An interrupted growth gets an intact disk refused |
| [N1911](1911-n1911-a-torn-write-keeps-etcd-down.md) | A power cut that tears etcd's last write keeps it down |
| [N1912](1912-n1912-the-entry-behind-a-hole-is-not-counted.md) | The only entry behind a hole in etcd's log is not counted |
| [N1913](1913-n1913-a-misread-is-written-over-etcds-log.md) | A misread is written over etcd's log |
| [N1914](1914-n1914-sudo-locks-the-operator-out.md) | A command run with sudo locks the operator out |
| [N1915](1915-n1915-the-documented-hello-is-refused.md) | A guest that follows the documented steps is refused |
| [N1916](1916-n1916-a-command-waits-for-another-without-a-word.md) | A command waits for another without a word |
| [N1917](1917-n1917-a-limit-on-threads-stops-etcds-leader.md) | A limit on threads stops etcd's leader |
| [N1930](1930-n1930-a-full-epoll-aborts-a-daemon.md) | A host or pool node aborts when epoll takes no more descriptors |
| [N1931](1931-n1931-a-late-thread-aborts-a-daemon.md) | A daemon at its limit on threads aborts at its first large put or its first name |
| [N1932](1932-n1932-unknown-cores-end-the-host-daemon.md) | The host daemon divides by zero if it cannot learn its cores |
| [N1933](1933-n1933-a-failed-listing-aborts-a-host.md) | An error in the middle of a folder's listing aborts a host |
| [N1934](1934-n1934-run-aborts-at-the-limit-on-processes.md) | `tierswap run` aborts if it cannot fork |
| [N1951](1951-n1951-a-restart-hides-a-targets-loss.md) | A restart hides that a migration's target has lost pages |
| [N1952](1952-n1952-a-target-on-a-hung-drive-blocks-starts.md) | A target on a hung drive blocks every start |
| [N1953](1953-n1953-a-shrunken-guest-counts-as-large.md) | A stopped guest counts with memory that it has given up |
| [N1954](1954-n1954-a-bad-start-mark-fails-migrations.md) | One bad byte in a start mark fails migrations |
| [N1955](1955-n1955-capabilities-are-not-enough.md) | A daemon with the capabilities is told to get them |
| [N1956](1956-n1956-a-late-rate-undoes-a-change.md) | A domain's late swap rate undoes a later change |
| [N1957](1957-n1957-a-restart-beside-a-stopped-guest-hangs.md) | A guest that restarts beside a stopped one gets no memory |
| [N1970](1970-n1970-a-second-recovery-prefers-stale-pages.md) | A recovery that begins again prefers stale local pages |
| [N1971](1971-n1971-demoted-stale-pages-displace-current-ones.md) | An old disk's stale pages displace the right disk's |
| [N1972](1972-n1972-keeping-pages-counts-as-a-change.md) | Keeping pages on an old disk counts as a change |
| [N1973](1973-n1973-damaged-pool-pages-cost-kept-ones.md) | Damaged pool pages cost a guest its kept pages |
| [N1974](1974-n1974-a-lower-quota-costs-needed-pages.md) | A lower quota costs kept pages that the guest needs |
| [N1981](1981-n1981-a-full-node-mends-no-packed-copy.md) | A full node never mends a packed copy |
| [N1982](1982-n1982-a-whole-copy-without-its-release.md) | A whole copy that missed its release is not mended from a packed one |
| [N1983](1983-n1983-an-old-node-refuses-packed-copies.md) | A pool node of 0.2.0 refuses packed copies |
| [N1984](1984-n1984-a-bad-summary-beside-a-packed-copy.md) | A whole copy's last block is not mended from a packed one |
| [N2000](2000-n2000-a-dimm-adds-a-whole-swap-rate.md) | Each DIMM adds a whole swap rate to its guest's |
| [N2001](2001-n2001-a-dimm-gets-another-guests-limits.md) | A DIMM gets the limits of another guest |
| [N2002](2002-n2002-a-stopped-guest-counts-as-a-debt.md) | A stopped guest makes every change of memory seem to fail |
| [N2003](2003-n2003-a-silent-source-costs-a-guest-its-limits.md) | A migration drops the guest's limits if etcd or the source's daemon is slow |
| [N2004](2004-n2004-a-quick-restart-is-taken-for-a-disk.md) | A guest that restarts at once is told that its VM is a swap disk |
| [N2005](2005-n2005-a-reload-fails-a-hot-plug.md) | A DIMM that is plugged in during a reload is refused |
| [N2006](2006-n2006-an-unpaged-domain-loses-its-quota.md) | A revert ends an unpaged domain on a host that has filled up |
| [N2010](2010-n2010-a-swap-rate-queues-a-start-behind-etcd.md) | A start with a swap rate queues behind starts that need etcd |
| [N2011](2011-n2011-a-former-host-gives-a-domain-stale-limits.md) | An unpaged or renamed domain gets stale limits from a former host |
| [N2012](2012-n2012-a-refused-boot-replaces-the-saved-limits.md) | A refused boot replaces a saved domain's limits |
| [N2020](2020-n2020-a-closed-connection-keeps-its-place.md) | A closed connection to a swap disk keeps the next one out |
| [N2040](2040-n2040-a-later-guests-lost-pages-are-zeros.md) | A later guest's lost pages are said to be zeros |
| [N2041](2041-n2041-kept-pages-go-for-room-that-is-not-needed.md) | An old disk gives up pages for room that it does not need |
| [N2042](2042-n2042-a-roll-call-ignores-bequests.md) | A roll call needs an order after two witnesses have drained |
| [N2043](2043-n2043-an-earlier-guests-pool-pages-cost-the-present-ones.md) | An earlier guest's pool pages cost the present one its own |
| [N2044](2044-n2044-idle-commits-make-a-current-copy-old.md) | Idle commits make a current copy of a disk old |
| [N2045](2045-n2045-an-empty-start-hides-an-old-etcd.md) | A start without the drive hides that etcd went back |
| [N2046](2046-n2046-a-missing-card-makes-a-machine-a-clone.md) | A card that a guest had makes a machine pass for a clone |
| [N2047](2047-n2047-one-damaged-pool-page-holds-up-a-recovery.md) | One damaged pool page holds up a recovery |
| [N2060](2060-n2060-cancelled-reads-of-packed-copies.md) | Cancelled reads of packed copies hold up the live ones |
| [N2061](2061-n2061-an-idle-node-never-mends-a-superblock.md) | An idle node never mends a superblock |
| [N2062](2062-n2062-status-hides-a-cut-link-and-a-slow-disk.md) | `status` names neither a cut pool link nor a slow pool disk |
| [N2063](2063-n2063-a-stuck-repair-stops-rebalancing.md) | One repair that cannot end stops all rebalancing |
| [N2064](2064-n2064-the-scrub-misses-the-logs-end.md) | The scrub misses an unreadable end of the log |
| [N2065](2065-n2065-a-host-finds-a-new-node-late.md) | A host finds a new node late, although the pool is nearly all reserved |
| [N2070](2070-n2070-retiring-a-host-aborts-packing-nodes.md) | Retiring a host aborts the pool nodes that are packing its copies |
| [N2071](2071-n2071-an-emptied-witness-never-ends-its-drain.md) | A witness that has lost its disk never ends its drain |
| [N2080](2080-n2080-an-unreadable-start-mark-hides-a-loss.md) | An unreadable start mark hides a loss from a migration |
| [N2081](2081-n2081-preconfig-with-a-dimm-ends-qemu.md) | `--preconfig` with a DIMM ends QEMU |
| [N2082](2082-n2082-suspicions-about-guests-that-are-no-bugs.md) | Suspicions about guests that are no bugs |
| [N2083](2083-n2083-an-unplugged-dimms-pages-reach-the-next.md) | An unplugged DIMM's pages reach the next one |
| [N2084](2084-n2084-a-scattered-copy-fails.md) | A swap disk's copy fails if it comes in over 1,024 pieces |
| [N2085](2085-n2085-a-large-outside-read-hangs-a-tiny-guest.md) | One large read by another process hangs a tiny guest |
| [N2100](2100-n2100-the-last-emptied-segment-stays.md) | A recovered host keeps the segment that its last free emptied |
| [N2101](2101-n2101-a-recovery-that-never-served-costs-an-order.md) | A recovery that never served costs an order |
| [N2102](2102-n2102-the-pacer-shares-out-room-that-is-not-there.md) | The pacer shares out room that is not there |
| [N2120](2120-n2120-a-restarting-pool-node-puts-off-a-refusal.md) | A pool node that keeps restarting puts a refusal off for ever |
| [N2121](2121-n2121-slow-reads-put-off-a-refusal.md) | Slow reads put a refusal off for ever |
| [N2122](2122-n2122-a-drain-onto-a-node-of-0-2-0-stalls.md) | A drain of packed copies onto a node of 0.2.0 stalls |
| [N2123](2123-n2123-false-holes-outlive-the-upgrade.md) | False holes outlive their node's upgrade |
| [N2130](2130-n2130-a-pinned-huge-page-hangs-a-tiny-guest.md) | A large read by another process still hangs a tiny guest that has a huge page |
| [N2131](2131-n2131-many-outside-reads-hang-a-guest.md) | Many large reads by another process hang a guest |
| [N2132](2132-n2132-a-run-outlasts-its-qemu.md) | `tierswap run` outlasts its QEMU if its parent ignores SIGCHLD |
| [N2140](2140-n2140-a-missed-poll-passes-for-a-serving-host.md) | Two tests take a missed poll for a host that serves |
| [N2141](2141-n2141-a-copy-that-is-being-deleted-counts-as-surviving.md) | A script counts a copy that is being deleted as surviving |
| [N2142](2142-n2142-a-test-reads-the-room-too-early.md) | A test reads a host's room before its cluster has settled |
| [N2200](2200-n2200-etcd-breaks-off-a-large-answer.md) | etcd breaks off a large answer, and a test fails |
| [N2220](2220-n2220-an-exact-clone-frees-the-originals-pages.md) | An exact clone deletes the pool pages of the original's guests |
| [N2221](2221-n2221-a-damaged-pool-copy-displaces-an-intact-one.md) | A damaged pool copy displaces an old disk's intact one |
| [N2222](2222-n2222-damaged-pool-pages-hold-up-a-recovery.md) | Damaged pool pages hold up a whole recovery |
| [N2240](2240-n2240-an-unplugged-dimms-pager-changes-the-next.md) | An unplugged DIMM's pager can still change the next one |
| [N2241](2241-n2241-a-domain-of-the-first-release-loses-its-limits.md) | A domain that 0.1.0 started loses its limits |
| [N2242](2242-n2242-a-refused-boot-leaves-its-swap-rate.md) | A refused boot leaves its swap rate on an operator's VM |
| [N2243](2243-n2243-a-boot-refused-for-its-dimm-replaces-saved-limits.md) | A boot that is refused only for its DIMM replaces the saved limits |
| [N2244](2244-n2244-a-neighbours-lock-makes-writes-fail.md) | Another process's lock on a guard makes a guest's writes fail in an outage |
| [N2245](2245-n2245-a-domain-unpaged-under-0-2-0-loses-its-limits.md) | An unpaged domain of an earlier release migrates without its limits |
| [N2246](2246-n2246-an-overdraft-exceeds-the-published-budget.md) | A pinned guest's overdraft exceeds the published budget |
| [N2247](2247-n2247-a-mild-cap-never-binds-beside-a-stopped-guest.md) | A mild cap never binds beside a stopped guest |
| [N2280](2280-n2280-two-damaged-members-both-stop.md) | Two members with damaged logs both stop |
| [N2281](2281-n2281-status-omits-vms-that-etcd-knows.md) | `status` omits VMs that etcd knows |
| [N2282](2282-n2282-two-loopback-names-collide.md) | Two loopback names that share a port collide |
| [N2301](2301-n2301-two-planted-bugs-had-become-harmless.md) | Two planted bugs had become harmless |
| [N2302](2302-n2302-six-seeds-that-are-not-traced.md) | Six failing seeds that are not traced |
| [N2303](2303-n2303-a-tight-pool-loses-a-node.md) | Guests wait for seconds when a tight pool loses a node |
| [N2401](2401-n2401-an-old-disk-that-passes-for-current-costs-every-page.md) | An old disk that passes for current costs a guest every page |
| [N2402](2402-n2402-a-vm-that-only-its-disk-knows-to-be-memory.md) | A VM that only its disk knows to be memory keeps no page |
| [N2403](2403-n2403-a-stopped-guests-contenders-fill-the-disk.md) | A stopped guest's contenders fill the disk |
| [N2404](2404-n2404-a-slow-pool-costs-kept-pages.md) | A slow pool costs a guest its kept pages |
| [N2405](2405-n2405-kept-pages-go-before-the-pool-displaces-others.md) | Kept pages go before the pool has displaced others |
| [N2440](2440-n2440-a-live-update-gives-a-guest-blank-ram.md) | A live update gives a paged guest blank RAM |
| [N2441](2441-n2441-addresses-of-paged-memory-are-used-twice.md) | Addresses of paged memory are used twice |
| [N2442](2442-n2442-a-loan-gets-a-guest-killed-by-its-cgroup.md) | A loan gets a guest killed by its cgroup |
| [N2443](2443-n2443-a-core-silently-lacks-the-ram.md) | A core dump silently lacks the guest's RAM |
| [N2444](2444-n2444-the-emulator-executes-itself.md) | `tierswap-qemu` under QEMU's name executes itself for ever |
| [N2445](2445-n2445-a-refused-lock-passes-for-a-guest.md) | A refused lock passes for another guest |
| [N2420](2420-n2420-a-daemon-that-cannot-find-pins-loses-stores.md) | A daemon that cannot find pins evicts all the same |
| [N2421](2421-n2421-the-search-for-pins-moves-pages-off-their-node.md) | The search for pins moves pages off their NUMA node |
| [N2422](2422-n2422-paged-ram-ignores-a-cpuset-and-numactl.md) | Paged RAM ignores a guest's cpuset, and `numactl` |
| [N2480](2480-n2480-a-refused-copy-passes-its-guard.md) | A copy that has missed a write still passes its guard |
| [N2481](2481-n2481-a-refused-guard-passes-the-second-time.md) | QEMU refuses an incomplete copy only once |
| [N2482](2482-n2482-zeros-without-a-hole-reserve-no-room.md) | Zeros without a hole reserve no room |
| [N2540](2540-n2540-a-sole-member-waits-before-each-answer.md) | A sole etcd member waits 100 ms before each answer |
| [N2541](2541-n2541-leaving-0-2-0-by-a-reboot-needs-an-order.md) | Leaving 0.2.0 by a reboot of every machine needs an order |
| [N2500](2500-n2500-a-variable-beats-an-option.md) | A variable beats an option |
| [N2501](2501-n2501-a-command-gives-up-after-one-standstill.md) | A command gives up after one standstill |
| [N2502](2502-n2502-a-restored-snapshot-is-called-damaged.md) | A restored snapshot of etcd is called damaged |
| [N2503](2503-n2503-a-busy-swap-disk-fails-vm-add.md) | A busy swap disk fails `vm add` |
| [N2504](2504-n2504-plan-fits-vms-that-a-host-refuses.md) | `plan` fits VMs that a host refuses |
| [N2505](2505-n2505-advised-commands-fail.md) | The commands of `host advise` fail |
| [N2460](2460-n2460-a-machine-lists-its-boots.md) | A replaced clone with the same hardware ids takes its host back |
| [N2461](2461-n2461-a-move-revokes-the-former-key.md) | A moved host's former machine keeps a working key |
| [N2462](2462-n2462-a-successor-waits-after-an-old-etcd.md) | A moved host without a pool waits for an order after etcd has gone back |
| [N2520](2520-n2520-a-node-of-the-third-release-stops-packing.md) | A pool node of 0.3.0 keeps upgraded ones from packing |
| [N2521](2521-n2521-pending-limits-are-dropped-at-the-upgrade.md) | Limits that were pending are dropped at the upgrade |
| [N2544](2544-n2544-an-outage-makes-a-lost-witness.md) | An outage of its drive makes a rebooting witness a lost one |
| [N2545](2545-n2545-a-repeated-change-reports-a-conflict.md) | A repeated change reports a conflict with its own first attempt |
| [N2664](2664-n2664-a-loan-gets-a-bound-guest-killed.md) | A loan gets a guest with `policy=bind` killed |
| [N2810](2810-n2810-a-copy-misses-a-write-after-the-first-check.md) | A copy misses a write after the migration's first check |
| [N2755](2755-reads-collapse-on-saturated-links.md) | Reads collapse on saturated links after a node's loss |
| [N2811](3051-n2811-two-orders-to-unpage-where-one-fits.md) | Two orders to unpage both pass where one fits |
| [N2994](2994-a-thousand-hosts-never-start.md) | A thousand hosts that start together never serve |
| [N2995](2995-a-thousand-hosts-after-a-power-cut.md) | A thousand hosts overwhelm etcd after a power cut |
| [N2996](2996-status-takes-healthy-nodes-for-down.md) | `status` takes healthy nodes for down in a large cluster |
| [N2997](2997-reads-queue-inside-the-nodes.md) | Reads queue inside the nodes after a loss |
| [N2998](2994-a-thousand-hosts-never-start.md) | A handshake that a cut has caught holds up a member's other connections |
| [N3025](3025-n3025-a-revert-under-libvirt-11-drops-limits.md) | A revert under libvirt 11 drops a guest's limits |
| [N3200](3200-n3200-a-migrations-target-exits-as-it-starts.md) | A migration's target exits as it starts |
| [N3292](3292-n3292-a-9p-share-gets-no-generations.md) | A paged guest's 9p share gets no generations |
| [N3380](3380-n3380-setup-repeated-too-soon.md) | `setup`, repeated just after a crash, reports NO_LEASE |

## Found at or after 0.4.0

G, M, H, R and U are those of a later outside review. Some are still open; each page says so.

| Bug | What happened |
|---|---|
| [G1](3500-g1-a-scanner-zeroes-swapped-pages.md) | A read-only scan of the RAM's file turns swapped-out pages into zeros |
| [G12](3502-g12-a-lying-pool-drive-keeps-getting-copies.md) | A pool drive that lies keeps getting second copies |
| [H14](3503-h14-a-refill-holds-up-all-releases.md) | A repair does not end after a host has died |
| [M1](3551-m1-one-shortage-kills-every-paged-guest.md) | One shortage kills every paged guest |
| [M2, M3, M4, M6 and M10](3552-m2-m3-m4-m6-m10-the-account-of-a-numa-node.md) | The account of a NUMA node was wrong |
| [M5](3553-m5-a-cgroup-lends-an-unpaged-guests-ram.md) | A cgroup lends an unpaged guest's RAM |
| [M7](3554-m7-the-launcher-is-killed-first.md) | Linux kills `tierswap run` first, and QEMU ends with it |
| [M8](3555-m8-untouched-ram-of-unpaged-guests-is-lent.md) | The untouched RAM of unpaged guests is lent |
| [M9](3556-m9-a-failed-census-counts-as-no-guests.md) | A failed census counts as no guests |
| [H1](3557-h1-libvirt-hangs-after-a-boot-without-the-drive.md) | libvirt hangs after a boot without the drive |
| [N3856](3558-n3856-a-restart-beside-a-stopped-guest-swaps-out.md) | A restart beside a stopped guest swaps another out |
| [G3](3600-g3-a-resume-kills-a-whole-guest.md) | Its resume kills a guest that has every page |
| [G2](3602-g2-a-nesting-guest-arrives-paged.md) | A guest that uses SVM arrives paged, and is reset |
| [G6](3604-g6-a-guest-without-nesting-is-stranded.md) | A guest that has lost nesting cannot be restored or migrated |
| [H12](3605-h12-a-long-argument-crashes-the-launcher.md) | A long argument crashes the stand-in for QEMU |
| [R5](3606-r5-stock-qemu-starts-it-and-the-switch-does-not.md) | A guest that stock QEMU starts does not start after `qemu enable` |
| [U13](3607-u13-a-stranger-sets-a-migrating-guests-limits.md) | A stranger who knows a UUID sets a migrating guest's limits |
| [G4](3650-g4-refusal-in-mid-handshake.md) | A refused request crashes, freezes or strands QEMU |
| [G5](3652-g5-live-update-loses-a-swap-disk-guest.md) | A live update loses a guest that has a swap disk |
| [R5](3653-r5-filter-refuses-harmless-devices.md) | The filter refuses devices that pin nothing |
| [U1](3654-u1-live-update-of-an-earlier-guest.md) | A live update destroys a guest that release 0.3.0 started |
| [G7](3700-g7-setup-takes-a-guests-disk.md) | `setup` takes a running guest's disk |
| [G8](3701-g8-removal-freezes-guests.md) | Removing the package freezes paged guests |
| [G9](3702-g9-a-drives-name-moves.md) | A drive's name moves, and the host advises erasing it |
| [G11, U11](3703-g11-a-pause-passes-for-death.md) | A short pause passes for death in `host rm` and `pool rm` |
| [G13](3704-g13-two-pool-nodes-on-one-machine.md) | Two pool nodes on one machine hold both copies |
| [R3, R6](3705-r3-r6-added-nodes-and-false-reasons.md) | A trial's settings for an added node, and two false reasons about a device |
| [U16](3706-u16-metrics-name-vms-to-strangers.md) | The metrics name each VM to any caller |
| [G16, R8](3707-g16-assess-calls-a-wrong-ratio-safe.md) | `assess` calls a ratio safe on a wrong size, or on a watch that was cut short |
| [R4](3708-r4-a-folder-hosts-disk-is-not-mounted.md) | Mounting its disk does not bring a folder's host back |
| [R2](3709-r2-a-copied-drive-drops-presets.md) | The manual's change of drive drops all presets |
| [N3710](3710-n3710-up-kills-a-real-clusters-daemons.md) | `up` kills the daemons of a cluster that `init` made |
| [G10](3750-g10-a-reading-guest-makes-the-wrong-drive-final.md) | A guest that only reads makes a start on the wrong drive final |
| [G14](3751-g14-a-retired-witness-revives-a-replaced-host.md) | A retired witness revives a replaced host |
| [G15](3752-g15-a-cloned-pool-node-leaves-pages-on-one-copy.md) | A cloned pool node leaves pages on one copy |
| [N3753](3753-n3753-a-restored-root-hides-living-guests.md) | A restored root makes a recovery take its guests for dead |
| [N3754](3754-n3754-a-damaged-twin-holds-up-a-recovery.md) | A damaged pool copy beside a dead node holds up a recovery |
| [R1](3800-r1-a-guest-loses-its-preset.md) | A guest loses its preset or its opt-out, or gets another guest's limits |
| [R7](3801-r7-one-prometheus-for-two-clusters.md) | One Prometheus for two clusters pages for a healthy host |
| [R9](3802-r9-advice-moves-a-dimm-alone.md) | `host advise` moves a DIMM without its guest |
| [R10](3803-r10-two-http-headers-are-ignored.md) | The API ignores `Expect: 100-continue` and `Connection: close` |
| [H3](3804-h3-an-aborted-or-slow-start.md) | A start that is given up fails the next, and a slow one loses its VM |
| [H4](3805-h4-a-restore-hangs-every-start.md) | After a restore of etcd, a host without a pool hangs every start |
| [H11](3806-h11-many-presets-hold-the-loop.md) | 16,384 presets starve the watchdog, and lengthen a reload's pause |
| [H13](3807-h13-a-proxmox-snapshot-pulls-in-all-ram.md) | A Proxmox snapshot pulls in a guest's RAM |
| [R4](3808-r4-two-procedures-fail-as-written.md) | Two procedures of the manual fail as written |
| [R6](3809-r6-a-host-without-a-pool-waits-for-it.md) | A host without a pool is said to wait for it |
| [H5](3810-h5-a-torn-log-stops-a-standalone-host.md) | One power cut can make a standalone host wait for an order |
| [H7](3811-h7-a-stopped-hosts-freed-pages-keep-the-pool-full.md) | A stopped host's freed pages keep an overbooked pool full |
| [H2](3812-h2-starts-are-refused-after-a-mass-exit.md) | Starts are refused just after many guests have ended |
| [H6](3813-h6-pool-reads-block-other-vms-writes.md) | Slow pool reads block other VMs' writes |
| [H8](3814-h8-a-slow-etcd-refuses-or-holds-writes.md) | A slow etcd refuses writes, and a silent member holds them up |
| [H9](3815-h9-peers-do-not-know-a-slow-pool-node.md) | Repair and rebalancing use a slow pool node |
| [H10](3816-h10-a-full-pool-with-slow-flushes-crawls.md) | A full pool with slow flushes takes few writes |
| [N3850](3850-n3850-a-saved-domain-is-refused-for-an-obstacle.md) | A saved domain is refused for a device that it was given while it ran |
| [N3851](3851-n3851-rm-retires-a-node-that-others-hear.md) | `host rm --force` retires a host that the cluster hears |
| [N3852](3852-n3852-a-reboot-stops-etcd-under-the-guests.md) | An orderly reboot stops etcd under a standalone host's guests |
| [N3853](3853-n3853-a-promotion-seals-a-page-for-no-guest.md) | A promotion after a recovery seals a page for no guest |
| [N3854](3854-n3854-a-parallel-migration-freezes-the-host.md) | A parallel migration freezes its guest, and the host's others |
| [N3855](3855-n3855-first-read-at-the-file-limit.md) | A first read at the limit on open files ends the guest |
| [N3857](3857-n3857-a-cleared-page-is-taken-for-a-stray.md) | A page that the guest has cleared gets its old contents back |
| [N3858](3858-n3858-a-lease-ends-without-a-stranger.md) | A guest's RAM loses its lease although nobody has opened it |
| [N3860, N3861, N3862](3860-n3860-n3861-n3862-three-gaps-in-the-fixes-of-migrations.md) | Three gaps in the fixes of migrations |
| [N4102](4102-n4102-a-page-that-stays-makes-the-wrong-drive-final.md) | A page that stays in a huge page makes the wrong drive final |
| [N4103](4103-n4103-bytes-written-leave-out-the-rest-of-a-block.md) | The count of bytes written leaves out the rest of a block |
| [N4300](4300-n4300-a-second-read-of-a-failing-page-is-given-up-early.md) | A second read of a failing page is given up early |
| [N4152](4152-n4152-a-read-skips-its-second-holder.md) | A late read from the pool skips its second holder |
| [N4104](4104-n4104-a-commit-waits-for-stuck-workers.md) | A commit waits for workers that another VM's reads hold |
| [N4253](4253-n4253-a-read-without-io-uring-crashes-the-daemon.md) | A read without io_uring crashes the daemon |
