# Checking the promises from outside

[The list of promises](../docs/promise-list.md) has 88 rows: the 74 of the outside review, and 14 that it had missed. The campaign in `tests/campaign` checks them on real processes, on one machine.
Its author wrote none of the product. Run it as root with `make campaign SEEDS=FIRST..LAST`. A run takes about three minutes, and a seed repeats the choices but not the timing.

## Why it was widened

On b3085a4, which has the review's 71 bugs, the review's own campaign found nothing in six new seeds (68001 to 68006, 1.25 million requests). Its spot checks held too. Only its three directed scripts failed (C13, and B3 twice).

These allowances are gone: the moment after a move, a rollback of under a second or within an outage, damage just after a commit, a very young host, a memory guest that is stopped for a damaged record on its host, and refusals because pool nodes cannot reach each other.

These are new, and each run's summary counts their use:

- A swap disk's write may be refused when neither etcd nor a majority of the pool can record it (W4). So the scene `without-the-pool` no longer demands that a host with no other node saves an overwrite, only that it answers. It now demands the save while etcd is in reach, and `memory-guest-cut-off` demands that a memory guest runs on.
- A memory guest may wait for a damaged page, but only while `status` shows PAGE_UNREADABLE (L10).
- While a host's own disk fails every read, it may answer with EIO or refuse. Anything may wait for a slow link, but nothing may be refused for it.
- A daemon may exit as the runbook says: on a copy that was taken during a write, on a disk that cannot be read, and once on the traces of another start.

## What it found

The bug in the middle column is the one that the failure looks like. Each was matched by its fault and its symptom, and not traced in the code.

| Fault or scene | On b3085a4 | With the fixes |
|---|---|---|
| `bad-last-commit` | Stale pages (W3; seed 68044) | Held |
| `recent-disk`, `small-rollbacks` | Stale pages (W4; 68014) | Held |
| `replaced-pool-node` | 776 stale or freed pages came back (W7; 68042) | Held |
| `second-hypervisor` | A second QEMU and a neighbour got in (W2, S5; 68021) | Held |
| `etcd-emptied` | Every pool page was lost (W8; 68013) | Held, but for **N680** (68119). L15 showed until its fix (68127) |
| `etcd-restored` | A removed VM came back (W12; 68034) | Held. L17 showed until its fix (68169) |
| `short-file`, `foreign-file` | The file was used or changed (L1; 68014, 68032) | Held |
| `disk-returns` | The intact disk's pages were lost (L4; 68021) | **Broken** when the pool is all but full (L4's open part; 68167, 68168). Held at 70% (68171) |
| `retirements-at-once`, `drains-at-once`, `host-rm-beside-vm-add`, `host-adds-at-once` | Lost pages, one node left, a lost VM, shared numbers (L6, L8, B9; 68041, 68046) | Held |
| `failing-reads` | A memory guest was stopped (L10; 68027) | Held |
| `disk-lost-in-pool-outage` | Pages that showed in the pool were lost (L13; 68043) | Held |
| `dead-disk` | `status` did not show it (B7; 68047) | Held |
| `endless-request` | 190 MiB for one request (S1; 68044) | Held |
| `stolen-key` | Hosts were stopped, and lost pages (S2; 68024) | Nothing in two runs (68179, 68185), **although S2 is open.** Perhaps W7's fix refuses these forgeries, which name no incarnation. Count P68 as broken, and sharpen them |
| `split-pool`, `ragged-cut`, and the two scenes of links | Refusals (B3; 68049) | **Broken** (B3; 68164) |
| `slow-link` | Nothing, in a few tries | **Broken:** refusals at 2 Mbit/s (C7; 68152) |
| `drain-of-dead-records` | The drain never ended (C13) | Held |

Of six runs with the default mix of faults on b3085a4, four failed (68031 to 68036). The other seeds above drew only a few kinds of fault.

As the fixes came in, 73 runs and 15 scenes (seeds 68100 to 68187, 17 million requests) were played on eight successive builds. Thirty runs failed, most for a bug whose fix was not yet in. Faults that aim at such a bug were mostly left out.
No run read a stale or wrong page. Five complained of foreign bytes, because the client had believed a false "there is no VM" (B8, N680), and took the same VM for a new one.
The last build had the first fix of every bug, and none of the changes that followed the attacks on those. It got 13 runs: ten passed, and three showed only N680.
Those left out `split-pool`, `slow-link` and `disk-returns`, which meet open bugs. The scenes ran on earlier builds, and the two scenes of links and `two-pool-disks` on none with fixes. With `SYNCS_LIE` the campaign fails, as it must.

[N680](681-n680-commands-deny-a-vm-that-etcd-forgot.md) is the one new bug.

## What it does not draw

- A loss of etcd, a dead disk, a replaced pool node and commands that run at once begin in a whole cluster, and no random fault overlaps them. VMs that etcd has forgotten are not combined with the loss of their host's disk.
- Hostile requests are a handful of forgeries to pool nodes and hosts. None goes to etcd.
- A block that cannot be read, or a write that fails. Whole disks hang or fail every read, and single blocks hold wrong bytes.
- systemd itself, `shield`, limits on threads and files, name servers, direct I/O, and power cuts that undo etcd's writes.
- A guest's kernel, migration, libvirt and devices. A QEMU only opens its swap disk.

The list marks each row that is therefore not checked, or only in part. It also did not find every bug whose kind of fault it draws: W5, W9 to W11, L3 and L14 did not show on b3085a4 in these few runs.

## The second check

Another checker, who wrote none of the product or the campaign, repeated it after the attacks on the fixes: 27 runs (seeds 69001 to 69027) and 22 plays of scenes, with 6.7 million requests and 609 faults of 41 kinds.
Fourteen runs drew the default mix without `stolen-key`, `split-pool` and `slow-link`. Thirteen drew a few kinds each, mostly returning, recent and dead disks, losses of etcd, replaced pool nodes, drains and retirements.
Seeds 69001 to 69019 and 15 scenes ran on the build just before the fix for N691. Seeds 69020 to 69027, and seven of those scenes again, ran with it.

No read was stale or wrong. All scenes and 24 runs passed. N680 did not show again, in eight losses of all of etcd's data and 21 restores.

| Seed | Promise | What happened | Bug |
|---|---|---|---|
| 69007 | P16 | 224 writes and trims were refused while `ragged-cut` parted the two nodes of the pool | B3, which is open |
| 69019, 69027 | P1, P5, P28 | After `disk-returns` on an overbooked host with a full pool, the intact disk's local pages were errors | L4's open part |
| The same two | The same | So were about 1,400 pages that had been in the pool | **[N682](682-n682-a-stand-in-disk-takes-pages-from-the-pool.md), which is new and open** |

With the pool 70% full, 22 returns of a disk cost no page (69016).

The other rows held as far as the list says that the campaign checks them. Not checked were P64, P65, P67, P74 and P84 to P88, and whatever needs the three faults left out or the two scenes of links. So P15 was not tried on a slow link, nor P68 with a stolen key.
The other open bugs did not show, and the rows that they break still count as broken. After a real loss of a host's disk the campaign allows errors for its pages, except those of idle VMs in the pool, so such runs can hide a needless loss.
