# 3110 An outside check of sparse migrations, reloads and batched reads

A model that wrote none of these changes tried to make the unchanged programs lose a page, answer wrongly, crash or hang. It used builds from ad88c5e7 to 896f9d32, as processes, on four cores of a machine at a load of 40 to 210. **One design gave wrong pages, and was mended before it was merged. No merged build showed a lost or wrong page.** The audit was not run whole.

## What it found

| Find | Steps | State |
|---|---|---|
| A migration that leaves out blank pages kept the target's old bytes in 29,422 pages of 32,900, in one run of one | The target is an unpaged QEMU whose RAM is a file with earlier contents. A page that the guest has zeroed is blank too, once it is evicted | [Fixed](3052-leaving-blank-pages-out-of-a-migration.md): the target must now say that its RAM is blank. The same steps pass |
| One late handshake keeps all new connections to that server waiting, for up to 10 s | A cut catches the handshake, or a member of etcd hangs and then reboots. It matters with a sole member, or if all are cut off, since service should resume within 2 s of a heal | By reading of 78234d47, and not reproduced |

## The project's own checks

| Check | Result |
|---|---|
| The audit | 44 of its 118 scenarios passed, each on one build, and most before the changes below. The other 74 were not run |
| `borrower_attaches_last` | The check was outdated. Since [Y8](bugs/1108-y8-after-restart-stopped-borrower-starves-its-lender.md)'s fix the budget rises beside a stopped borrower. The meter now allows that guest's loan, as far as the daemon has published it. A new scenario with a cap keeps the former bound. Both pass |
| `name_reused_without_the_pool` | The check was outdated. `vm rm` now repeats its request, and the host answers the repeat with "may have been removed". The scenario now checks the removal at the socket, and passes |
| `witness_goes_back` | It passed in one run of one, so **the cause of its failure in [2811](2811-an-outside-check-of-loans-storms-and-fan-out.md) is still not confirmed** |
| `old_disk_after_reboot` | Its cluster did not start in time while the cores were overloaded, before any fault. It passed with less load |
| `make tsan` | It passed on ad88c5e7, and was not run on the later changes |
| Fresh seeds | 150 passed on 2d4a43a6, and 320 on 896f9d32. The aim was 10,000 |
| The campaign | One seed with reloads, kills and reboots passed on 2d4a43a6 |

A scenario of the audit takes more than a core, for 2 to 20 minutes. On paper the whole needs about seven core-hours. Five at once on four cores finished nothing in seven minutes, since the daemons raise their priority and starve the clients. Those five runs were ended without a verdict.

The scenarios that were not run: `host_disks`, `pool_disks`, `repair_without_owner`, `host_and_pool_disks`, `many_disks`, `reboots`, `new_boots`, `drain`, `corrupt_pool`, `corrupt_host`, `storm`, `short`, `spaced_losses`, `spaced_losses_without_owner`, `losses_while_a_node_is_away`, `refused_without_the_pool`, `refused_across_a_cut`, `refused_amid_other_faults`, `long_storm`, `bad_journal_blocks`, `bad_data_blocks`, `journal_beyond_repair`, `newest_frames_beyond_repair`, `damage_that_passes`, `recovery_through_damage`, `recovery_through_damaged_record_logs`, `wrong_secret`, `thin_neighbour`, `retired_host`, `retired_while_cut_off`, `retired_pool_nodes`, `everything_goes_back`, `former_seat`, `newest_log_away`, `member_gone_for_good`, `campaign_of_five`, `stolen_keys`, `crashes`, `pauses`, `partitions`, `broken_link`, `queued_write`, `slow_machine`, `pool_unreachable`, `without_etcd`, `unmounted_disk`, `missing_mount`, `twins`, `hammered`, `hammered_through_crashes`, `overlapping_frees`, `unmapped_pages`, `dead_daemon`, `lost_memory`, `least_quota`, `one_kind`, `changed_limit`, `huge_pages`, `nowhere_to_go`, `full_and_undisturbed`, `full_through_crashes`, `full_of_all_sizes`, `full_pool_loses_disks`, `full_pool_of_three`, `full_hosts_lose_disks`, `full_after_losing_a_node`, `full_with_one_away_and_one_lost`, `uneven_hosts`, `uneven_hosts_after_one_change`, `uneven_host_loses_its_disk`, `copies_make_way`, `copies_make_way_for_another_host`, `full_and_cut_off`, `small_gaps`.

## What held

- **Sparse migrations.** QEMU 7.2 migrated 25 times with the mended design, while its RAM was stored to throughout. The guest's RAM was compared with a model after each. The faults were a kill of either daemon, a reload, a daemon that was down, a hot-plugged DIMM, a cancellation, multifd, a file, `vm unpage`, and pages in the pool. Daemons of 0.3.0 were tried only with the first design, in five right migrations.
- **Reloads.** A paged guest and a swap disk were right through 24 reloads, with the keeper stopped, killed or left over, with two successors at once, and beside `vm add` and `vm rm`.
- **Random faults.** Two paged guests, mostly beside a swap disk, were right in six runs. Between them these had kills, pauses, reloads, changes of the cap, wiped and old pool disks, slow drives, an upgrade from 0.3.0, and the working set's sample. At the end of each, every page was read with pool nodes down in turn.
- **Long batches of evictions.** A guest that grew to 512 MiB was right through a reload and a kill, with a large local tier and with a tiny one. Nothing confirmed that the longest batches occurred.
- **The reserve for storms.** A tier of 5 GiB was filled, riddled with gaps, and killed four times. It wrote nothing while idle, and every page was right. So that run never reached the refilling of the reserve.
- **`assess`** gave a clear answer beside a guest that ended or got a DIMM, after Ctrl-C, and beside a second watcher.

## A wrong guess

One run reported that a host had ended by itself. The script had killed the old daemon before its successor had found it, and the successor rightly said that there was none to replace.

## What was not reached

`tierswap setup`, the series for each VM, and the reserve that follows bursts were only read. etcd 3.5, the packages, QEMU 10, the check of a NUMA node's room and the pacing of a status poll were not tried. Migrations used no libvirt, no KVM and no running Linux guest. No run had a full pool with the new changes, or an old disk of a host.
