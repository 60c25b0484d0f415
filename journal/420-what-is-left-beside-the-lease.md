# What is left of N880, N719 and N826

Three bugs were "open in part", with seven tests that were expected to fail. This page settles each case against the fault model, whose four exceptions are:

1. Every copy of a page is destroyed. It is then an error. Local pages have one copy, and pool pages two.
2. Every record of a write is destroyed or put back, and nothing shows that this happened.
3. A machine's memory goes back in time, or its clock stands still or runs over 10% slow, and its guests' with it.
4. An operator gives an order that states its risk.

## N880: a disk goes back together with its rollback marker

The marker lies in shared memory, so in every case the machine's memory has gone back. That is the first half of exception 3. The second half, that its guests went back too, always holds:
pages leave a host only through Unix sockets and shared memory (`daemon_process_test.Ports`), so every client is a process of that machine.

| Case | Verdict | Test |
|---|---|---|
| The daemon restarts afterwards, and reaches nobody | Mended by [the lease](419-the-lease.md), although the exception covers it. A new process has none | `OldDiskWithItsMarker.ServesNoStalePageWhileItIsAlone` |
| It restarts, and reaches only a source that missed the lost writes | Exception 3. That source grants the lease. The host stops when the other answers | `OldDiskWithItsMarker.IsFoundOutIfEtcdMissedTheWriteAndReturnsFirst`, as before |
| The daemon was running at the snapshot, and reaches nobody | Exception 3. Its clients get what they had written by the snapshot. It takes no new client once its clock has passed the lease | `DaemonThatIsPutBack.GivesItsClientsTheirOwnPagesAndTakesNoNewOneAfterALease` |
| The same without a majority of the pool, etcd is restored as well, and the daemon is never found out: three ways | Exception 3 | Removed |

Who could call a page stale? A client is wronged if it reads something other than the last write that was acknowledged to it. The acknowledgements of the undone future were in the memory of clients that have been put back,
so no client that still exists has had one. To every client the history is: its writes up to the snapshot, and its writes since. The host serves exactly that.
The undone future may have freed or reused pool space that the old index still names. A record authenticates as one version of one page, so such a page is an error, and not another's contents.

The three removed tests were `PutBackWithoutThePool.IsFoundOutThoughItGoesOnUnderTheLostChangesLabel`, `IsFoundOutAmidManyOutagesOfEtcd` and `IsFoundOutByARebootAfterVeryManyOutagesOfEtcd`.
None showed a client a wrong page. They demanded that the daemon stop, which the model does not promise. Their undone future was only a forged counter, so as tests of answers they would have checked nothing.
The tests beside them that pass stay, for as long as labels and sent notes do. By this argument those two mechanisms serve only cases under exception 3, and can go when recovery is replaced.

## N719: the target of a migration loses its disk at the last moment

Two cases were open. The NVM file is overwritten, under the running daemon, with a copy from the same run. Or it is lost in the 50 ms between the last check and libvirt's acceptance of a paused guest.

Both are exception 1. The pages that the target has acknowledged are local, have one copy, and that copy is destroyed. They are then errors.

The objection is that the source still had the pages at that moment. But those are pages of another VM, on another host, and no promise about them is broken: they stay right until their own client, the source's QEMU, ends.
No swap-out counts them as its second copy. The check before a migration's end is our own addition, which narrows the time in which a loss costs the guest. Some last check must come before libvirt's last step,
and a loss just after it has the same outcome as a loss just after the migration, which nobody disputes. What users are told changes from "a migration fails if the target has lost pages" to the list of what the check sees.

What is promised there is that nothing worse happens. The old tests did not check that. `OverwrittenDisk.EachPageIsRightOrAnErrorAndThoseInThePoolSurvive` does, for an earlier copy and for zeros, after 1 and after 300 further commits,
with the daemon running on, restarting or rebooting: the destroyed pages are errors, no page is old or zeros, and every pool page reads. It replaces `RunningJournal.NorIsOneFromThisRunAfterACommit` and
`LookAtTheDiskTest.test_a_loss_just_before_libvirt_accepts_a_paused_guest_ends_the_target`.

Considered, on paper: a mark that each check replaces. It would see a copy from before the previous check, and still miss a later one. Reading every page of the guest at the switch would see both, in a downtime that must be milliseconds.

## N826: a recovery finds a lower quota than a running guest had

Mended. The kind is wider than the bug's page says. An unanswered `vm set` is one way for a recovery to find a lower quota. A raise that only etcd recorded, and that a restore then takes back, is another.

| Option | Verdict |
|---|---|
| While a lower quota is in doubt, admit new guests against it | Covers only the first way. The doubt would have to outlive restarts, and a timed-out write to etcd may land at any time |
| Let the guest wait until an operator raises the quota | `vm set` refuses while a guest is attaching, and a stall is a high price for a bound on the daemon's memory |
| Waive the bound for any guest that says that it has attached before | A hypervisor can write that sign itself |
| Note the guest's size in the length of its lock file | First choice, until it turned out that guests may open that file for writing |
| **Note it beside the guest's process, in the daemon's own list of clients** | Chosen |

That list already outlives the daemon and the disk, for as long as the guest does. A guest that attaches again may keep the size at which that very process was admitted, whatever the quota is now, and its entitlement rises to fit as before.
So no quota ever stops a running guest. Until the quota is raised again, its pager takes the memory that the host had granted it, although the VM is charged for less.

`LimitsTest.ALargeGuestGoesOnIfARecoveryFindsAQuotaOfUnderAThirtySecondOfIt` was the expected failure. `DiskClients.TheNextDaemonKnowsTheSizeOfTheGuestAndOfNoOtherProcess` covers the file.
