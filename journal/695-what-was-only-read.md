# What was only read

The people who attacked the fixes noted some holes that they saw in the code, but did not make happen. None of these has a test or a fix, so none is among [the known bugs](../docs/known-issues.md). Some may not be real.
Each was compared with the present code and with the later pages, and those that have since been fixed are left out. Nothing was run for this list. The worst come first.

The first two tables were settled for release 0.2.0: N602 in [411](411-a-guest-notes-its-pages-versions.md), L21 and N704 in [412](412-reading-a-copy-back-before-an-eviction.md), L7 in [422](422-what-pool-rm-may-claim.md),
L14 in [423](423-a-repair-may-wait.md), L23 and N944 in [424](424-an-etcd-marker-names-its-log.md), N654 in [427](427-guards-that-never-fired.md), and N842, N721 and N844 in [415](415-eras.md). N791 and N802 were mended as their rows suggest.

## Could give a wrong answer

| Page | The hole |
|---|---|
| [N842](bugs/842-n842-etcd-forgets-the-second-daemon.md) | A pool node stops barring a peer's replaced daemon if it loses its own disk while that daemon still runs. A witness that lies can also use up the bar beforehand |
| [N602](bugs/602-n602-a-recovery-forgets-whose-pages-it-has.md) | Two copies of a host's disk give their next memory guests the same mark. If one guest swaps out and the host then recovers, the other guest of that VM is given its pages |
| [N721](bugs/721-n721-a-witness-drains.md) | A draining pool node forgets at a restart that it must witness no further term. For about a second it can then become a witness, and leave with that record |
| [L23](bugs/543-l23-a-marker-that-lags.md) | If an etcd member's supervisor cannot open the newest log file as etcd exits, its rollback marker lags. An old disk that ends exactly at that marker then passes for current |
| [N944](bugs/944-n944-a-former-disk-passes-the-marker.md) | An etcd member's log from before etcd was emptied still passes its rollback marker if it has the same owner and ends at exactly the same offset |
| [N844](bugs/844-n844-a-pool-that-the-config-denies.md) | A host that is given `has_pool = false` after it has used a pool has no protection from an emptied etcd |
| [N654](bugs/654-n654-a-refused-disk-stops-the-guest.md) | After a vhost-user disk's handshake has broken off, the next vhost-user SCSI adapter of a paged QEMU can get past its check, if its back end has no protocol features |

## Could lose pages

| Page | The hole |
|---|---|
| [L7](bugs/527-l7-a-partner-that-has-just-gone-silent.md) | `pool rm --force` does not have the partners read their copies, so it misses damage that no scrub has found yet. It also takes a node that is still replaying its journal for dead |
| [L21](bugs/541-l21-an-eviction-relies-on-lost-copies.md) | An unchanged page is evicted without a read of its stored copies. If those are damaged and nobody has noticed, its last good copy goes |
| [N704](bugs/704-n704-a-page-is-lost-when-two-disks-fail-after-a-join.md) | A host forgets at a restart that a segment was called damaged, and counts two copies for such an eviction until a node says so again |
| [L14](bugs/534-l14-damaged-copies-are-never-mended.md) | When a host rescues a segment that has no summary, it leaves out the pages that are departing for it just then, until it restarts |
| [L14](bugs/534-l14-damaged-copies-are-never-mended.md) | A spliced block that neither disk can keep is thrown away, and not given to a third node. Whether variants now cover that was not checked |
| [N791](bugs/791-n791-one-number-for-two-pool-nodes.md) | Two pool nodes with one number both pass the check if they start for the first time at the same moment |
| [N802](bugs/802-n802-a-failing-read-is-given-up-early.md) | A local read that returns wrong bytes after two failed ones is an error at once, and is not tried for 2 s. The record is kept |

## Security

| Page | The hole |
|---|---|
| [N820](bugs/820-n820-a-neighbours-claim-outlives-an-empty-disk.md) | A recovered disk names no user. So a start believes a holder that was recorded while the host ran on yet another disk, and lets that user read the pages |
| [N652](bugs/652-n652-a-daemon-in-its-own-pid-namespace.md) | A daemon that restarts in another PID namespace takes a disk's living holder for dead, and lets in a plain client of that holder's user |
| [N788](bugs/788-n788-localhost-listens-everywhere.md) | For an etcd member, only the exact name `localhost` means the loopback address. With `localhost.` or `ip6-localhost` it listens on every address |
| [N890](bugs/890-n890-a-forged-slot-reads-another-vms-page.md) | A pool node that forges a slot can make a host drop another VM's page from its DRAM tier, or change that page's heat. No read is wrong |
| [N831](bugs/831-n831-requests-pile-up-in-etcd.md) | A thief that leaves its answers from etcd unread keeps the rightful node of that name waiting, until up to 10 s after the revocation |
| [S1](bugs/551-s1-a-line-that-never-ends.md) | Sixteen slow callers, with no key, can keep a metrics port busy |

## Waits, refusals and false reports

| Page | The hole |
|---|---|
| [N946](bugs/946-n946-a-kill-during-the-first-start.md) | An etcd member that first starts after the others may not start again until its data folder is emptied, if it is killed in the milliseconds in which etcd makes its first log |
| [N718](bugs/718-n718-run-harms-its-neighbours.md) | At its time limit, `tierswap run` kills a nested run in the background, and so its guest, if that is another copy of the program under another name |
| [N814](bugs/814-n814-run-ends-a-detached-qemu.md) | A `tierswap run` that already has children, as after a shell's `exec`, cannot end an unpaged QEMU that has detached itself |
| [N710](bugs/710-n710-any-key-fills-or-floods-etcd.md) | If listing all VMs always takes an etcd member over 3 s, it refuses a host's new records after 1 MiB, until it restarts |
| [N744](bugs/744-n744-a-recovery-meets-pages-of-an-unknown-vm.md) | After more than 64 removals of VMs without a catalog, a recovery can meet pages of an unknown VM, and wait for an operator |
| [N800](bugs/800-n800-a-host-that-cannot-read-refuses-writes.md) | A host whose disk reads its first block, but none of its data, refuses writes where it should wait |
| [N760](bugs/760-n760-new-data-takes-the-room-of-a-silent-node.md) | In a pool that is too full to replace a node, a write is refused if that node is away for longer than the write timeout |
| [C9](bugs/569-c9-two-of-four-pool-nodes-stop-a-guest.md) | While pool nodes answer a host but take no catalog, each eviction of a changed pool page waits out its timeout |
| [N775](bugs/775-n775-a-guest-stays-paused-after-an-outage.md) | A migration whose target can no longer save its swap disk waits and does not fail, even if the source is paused by then |
| [B7](bugs/587-b7-a-hung-disk-is-called-healthy.md) | A host's disk whose reads hang while its syncs end is reported only once a read ends. A host without a VM reports no hung disk at all |
| [N787](bugs/787-n787-the-watchdog-misses-a-hung-shard.md) | The watchdog does not watch a swap disk's thread, the workers, or a pool node's I/O threads |
| [N822](bugs/822-n822-an-unread-log-keeps-a-daemon-from-ending.md) | If nobody reads its log, a daemon can stand still as it prints a long stack, a broken invariant or the reason for a failed start |
| [N824](bugs/824-n824-a-new-key-without-the-revocations.md) | After a restore of etcd from before a revocation, a pool node with the new key but without the new list stops, until somebody puts that list back |
| [N721](bugs/721-n721-a-witness-drains.md) | In a pool of three, a node that returns cannot pair while a leaver is cut off from etcd at the end of its drain |
| [N651](bugs/651-n651-a-deleted-migration-blocker.md) | A QEMU that was started by hand as a migration's target is refused a swap disk that is plugged in later |
| [N772](bugs/772-n772-a-domain-does-not-wait-for-the-daemon.md) | A domain fails to start, and does not wait, if no daemon has made the socket folder since the reboot |
| [N773](bugs/773-n773-two-domains-get-one-name.md) | A domain is refused if its name was chosen to equal the changed name of another, checksum included |

## Stated elsewhere

[The promises](688-recovery-in-release-0-1-0.md#not-promised) list the holes that were read in what a lying pool node or a stolen key can do ([S2](bugs/552-s2-one-pool-key-harms-any-host.md), [C7](bugs/567-c7-a-slow-link-is-taken-for-dead.md), [N703](bugs/703-n703-a-message-costs-fifty-times-its-size.md), [N712](bugs/712-n712-any-two-keys-retire-a-node.md)).
They also cover an emptied etcd beside emptied first pool nodes ([N621](bugs/621-n621-new-nodes-pass-for-the-pool.md)), where no evidence is left.
[Another page](bugs/859-suspicions-that-were-only-read.md) has three suspicions that belong to no fix: an address that `init` accepts twice, a domain that starts while the daemon cannot, and a suspended pool node.
