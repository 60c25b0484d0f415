# 3350 The last outside check of 0.4.0

A model that wrote none of the code recorded what clients sent and got back while nodes failed under load, and checked that record against [the promises](../docs/promises.md).
**It found no lost page, wrong answer, crash or hang.** It found one false report, [N3380](bugs/3380-n3380-setup-repeated-too-soon.md).

The check ran twice: on 0e0a1c92 and two later builds, and again on b171a026, after the last change of code. The counts below are of b171a026.
All figures are from processes, on six cores of one machine. That machine had a load of up to 270 in the second round, so no time here is a measure of speed.

## Method

`tierswap init` made each cluster. Each machine was a set of namespaces, with its own link, boot id, `/etc` and `/run`. The clients and the checker share no code with the project's tests, and are not in the repository.

- **Swap disks and paged guests** had several threads, which read, wrote and freed runs of 1 to 32 pages, with a few pages far busier than the rest. A disk's reads raced with its writes. Each page's bytes follow from its client, number and version. A client only recorded each request's times and answer.
- **The checker** allows a read only the newest change that was acknowledged or seen before it began, or a later one that may have landed. It allows an error only after an injected loss. It allows a refusal only at the quota, or after the timeout in an outage or an overbooked pool.
- **Linux guests** ran under QEMU's emulation, one with paged RAM and one with a swap disk. A program inside each checked its own memory.
- **`status`** was sampled throughout. A daemon's exit that nobody had ordered, or a client that stood still, failed the run.

The checker caught each of 11 planted wrong records: a stale page, zeros, an unwritten version, garbage, a needless error, a refused write that landed, a needless refusal, a freed page that returned, an unanswered write that came and went, an answer without a lease, and a VM beyond its quota.
A drive that ignored flushes made the run of power cuts fail too: the host refused to start, and served nothing.

## The runs

In 14 runs, swap disks had 1.9 million pages read, 1.2 million written and 0.3 million freed, and 3,897 got no answer. Paged guests read 3.3 million and wrote 2.2 million, resident ones included. The Linux guests made 473,403 accesses. `status` was sampled 1,901 times.

| Run | Faults |
|---|---|
| Mixed faults | 28 on two hosts: kills, pauses, cuts, reloads, a reboot, old and empty pool disks, empty etcd disks, and all of etcd down |
| Storm | Three times, eight guests of both kinds wrote 512 MiB flat out onto a full local tier of 256 MiB, beside two busy ones. Two storms had 23 faults between them |
| Linux guests | Kills, pauses, a cut and reloads. Then four live migrations of the busy paged guest: undisturbed, with a kill of either daemon, and with a reload of both and a pool node's death |
| Upgrade from 0.3.0 (4ea32c21) | Eight nodes in turn, beneath two Linux guests and four other clients. One host was reloaded and one restarted. Each etcd member's first start was killed, and a pool disk was emptied half-way. Then the guest that 0.3.0 had started migrated |
| The reserve of free extents | A tier of 4.5 GiB was filled and riddled with gaps, and a storm without the pool took its free extents. The daemon was killed twice and reloaded twice while it refilled them, writing 10 to 15 MiB a second |
| Full pool | Two overbooked hosts filled the pool to 91%, and 158 pages were refused, each after its timeout. Then came pauses, kills and a lost pool disk. After frees, nothing was refused. A first run reached only 86%, with no refusal |
| A host's old disk | A copy from 4 s earlier, one from a moment earlier, an empty disk, and an old one with a reboot. Three of the recoveries were cut short by a kill |
| Power cuts | Seven, on block devices that lost a random half of their unflushed sectors: of the host, the pool or both. The last rebooted every machine. etcd's disks lost no sector |
| No pool | The whole pool down, a host cut off for 38 s, and etcd restored from a backup |
| Damage | 300 bad blocks in a pool node, which was then drained and retired; 20 in a host; two pool disks lost at once; an NVM file deleted |
| A move | Five changes of the cap with `sharing = "machine"`, beside kills and reloads, and `vm unpage`. Then `--take-over`, while the old daemon ran on behind a cut |
| A late handshake | Five times, a sole etcd member hung while a host greeted it, and was then cut off and restarted |
| `tierswap setup` | 30 drives and folders that it must refuse, four interruptions, and two installations that then served both kinds of client through kills. A script stood in for systemd |

## The promises

| Promise | How it was checked | Result |
|---|---|---|
| An acknowledged page is durable | Every page was read at the end of each run, and after the power cuts | Held |
| A pool page has two copies, and a missing one is restored | Pool disks were lost one after another. In most runs every page was read again with a node down | Held |
| A swap-in returns the last acknowledged contents, also during moves; a freed page is zeros | Every read | Held |
| A page without a copy is an error, or stops its guest with a message | Lost and old host disks, bad blocks, two lost pool disks | 34,565 errors and four stopped guests, each after such a loss |
| A paged guest keeps what is current on an old disk | An idle guest that had swapped nothing out since the copy read all its pages | Held, in two of two |
| A refused write has changed nothing, and an unanswered one is whole or absent | Every later read | Held |
| Without the pool, swap-outs stay local or are refused after 10 s, and swap-ins wait | No pool; the cuts | Held |
| Grants stay within the pool's capacity | Every sample of `status` | Held |
| No VM exceeds its quota, and an overwrite at the quota succeeds | The samples, and a count of a thin disk's pages from its record | Held, through 15,003 pages refused at the quota |
| Nothing is refused beside room | Every refusal | Held |
| Guests carry on through an ordinary fault, and the cluster heals without an operator | Each busy client had to advance with a pool node down or cut off, and without etcd | Held. A paged guest with only local pages also ran on a host that was cut off |
| A swap disk answers only with a lease, and a replaced machine not at all | Reads at 1 s and 31 s of a cut; the 33 s after a reboot; the move | Held. Waiting reads were answered 1.2 s after the heal |
| One VM does not block another | A small guest ran beside two that waited for the pool | Held |
| A VM has one holder and one kind, and a new guest gets no earlier one's pages | A second guest, the wrong kind, an old URI, a reused VM and a reused name | Held |
| A removed VM stays removed | An old host disk; a restore of etcd | Held |
| No change of quota stops a paged guest | A quota that was too small | It was refused |
| A guest that migrates finds its own memory | Every page, after each of five migrations | Held |
| A daemon whose NVM file is deleted stops | Under load | It stopped |
| No NVM file holds plaintext | A search of the files under 1 GiB for the clients' mark | None |
| `setup` refuses a drive that holds anything | File systems, swap, another host's pages, and single bytes: at random, in a last odd sector beyond 4 GiB, and still in the kernel's cache | All were refused. The 27 whose files were compared were unchanged |

## Finds

- **N3380.** `setup`, repeated just after both daemons of a host with a swap disk were killed, fails with NO_LEASE, in 12 of 12 tries over both rounds. The host is healthy 5 s later.
- **A sole etcd member that is killed with its supervisor counts as rebooted.** With the whole pool down too and the host restarted, swap disks then wait for the pool, in two of two runs of the first round. That is by design, but the promises speak only of a reboot.

## Wrong guesses

Five alarms of the first round came from the scripts.

- An idle guest was stopped on an old disk, although it should have kept its pages. It had probably lent memory, and so swapped out, since the copy. With sharing off and its swap-outs counted, it ran on in four of four.
- Storm guests "stood still" because they had finished.
- A client waited after a move, because it was still connected to the old daemon.
- A script read a whole disk during a cut, and waited for the answer before it healed the cut. Those pages were probably in the pool; that was not confirmed. Local reads were answered in both later runs.
- The wait after the sole member's kill, above, was first taken for a hang.

As in [3110](3110-an-outside-check-of-sparse-migrations-reloads-and-batches.md), the first try did not reach the reserve's refilling. Pages that are written in order are probably demoted in whole extents. It took gaps, and a storm without the pool. No metric shows the refilling, so it is inferred from an idle host's writes.

The first script for N2998 only paused and cut the member, and showed under 1.4 s with and without the fix. The member must also restart during the cut. Then `vm add` succeeded 6.8 to 8.0 s after the heal on 0e0a1c92, and 0.7 to 1.6 s after it on b171a026, in five cuts each.

In the second round, a first attempt at each of the upgrade and the reserve ran into the script's time limit on the loaded machine, and one at the Linux guests and one at the storm were ended by mistake. None had raised an alarm, but their records were not checked. All four were run again.

## What was not reached

- KVM, libvirt, systemd, QEMU 10, etcd 3.5, an external etcd and separate machines.
- The storm of the target: this one had eight guests on one host. The targets for stall and latency were not measured.
- Slow or hung drives, power cuts beneath etcd, wrong clocks, clones, a foreign disk or a wrong secret, and hardware errors in a guest's RAM.
- Writes of part of a page, hot-plugged DIMMs, a swap disk's migration, a migration whose target loses its drive, other users' access to a VM, and keys.
- That a lost page is not charged to the quota, and that a retired node stays retired after a restore of etcd.
- After a host's disk was lost or damaged, the checker allowed an error for any page that had not been written since. So it did not count whether every pool page came back, or whether a bad block cost only its own pages.
