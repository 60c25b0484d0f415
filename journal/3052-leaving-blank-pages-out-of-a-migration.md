# 3052 Leaving blank pages out of a migration

## The problem

QEMU reads every page at the source, and reads it again at the target to see whether it is already zeros. For a paged guest, each such read of a hole is a page that a daemon installs and discards. A guest of 1 GiB that was 5% full took 2.66 s to migrate, against 0.20 unpaged (processes, noisy machine). Borrowing the machine's memory had not changed that.

## The design

The library tells QEMU which pages are *blank*, through the call that serves virtio-balloon's free page hints. [492](492-streaming-a-guest-past-its-hypervisor.md) had rejected that for two reasons, and building it showed four more ways to lose a page or a guest.

| Danger | Answer | Test |
|---|---|---|
| The target's RAM is not zeros: `loadvm`, or a file with earlier contents | The target must say so on that connection: see below | Two, seen to fail |
| A hint also clears KVM's log, and so forgets a store just before it | The notes are read again after the hints, and what is no longer blank is marked dirty | Seen to fail, with a store and an eviction in that gap |
| A page comes in and leaves between the reads of its two flags | Both flags are read in one atomic load of 16 bytes | The test never hits so short a gap; it fails only for a cruder fault |
| After `vm unpage` the kernel fills holes, and nobody sets a flag | A released guest has no blank pages. That is asked last | Seen to fail |
| A daemon up to 0.2.0 clears the flags for a moment as a guest attaches | The kernel must also say that the range is a hole | None |
| A post-copy target asks for a page that was left out, and the source never sends it | Nothing is left out while that capability is on | None. A paged target refuses that capability, or leaves it off |

A first prototype read the flags in three loads, present, saved and present again, and had neither of the last three answers. By reading, it would have lost everything that an unpaged guest had first touched after its release.

QEMU also announces a set-up that has failed before it had bitmaps, and a block that it ignores has none. A hint would crash the source in either case, so both are checked.

## Whether the target has zeros

We first assumed that every new QEMU does, and only kept `savevm` out. An independent tester (a model) migrated that build to an unpaged QEMU whose RAM was a used file. 29,422 pages kept the file's bytes, among them pages that the guest had zeroed and that had then been evicted. A stream that is saved and later loaded into such a file fares the same. That build was never merged. The tester's other 15 migrations were right, with stores racing the set-up, killed daemons, hot-plug, cancellations and multifd.

| How the source could know | Verdict |
|---|---|
| The target's daemon has just asked for the hot pages | On paper. It says that some paged target exists, and not that this stream goes there |
| Only libvirt and Proxmox, which make new RAM | On paper. An inference: a file can be left from a crash |
| The target's daemon reports that pages are arriving | On paper. A report may be of an earlier attempt, and a small guest has arrived before it |
| A marker in the stream that only a paged target accepts | On paper. Safe, but a wrong guess fails the migration, as every one to an older release would |
| **The target answers on the migration's own connection** | Chosen |

With `return-path`, QEMU sends a ping before its first page, and ignores the value in the pong. The target's library checks that its paged RAM has no flag at all and that no other block has a file, and then puts its own value there. The source waits for the pong before its set-up, and compares the socket's inode. A stock QEMU, an older library, a file and `savevm` never give that answer, and no daemon takes part.

The price is that nothing is left out without `return-path`, which libvirt sets and Proxmox does not, or within QEMU's own TLS, where the library cannot see the messages.

## Other choices

| Option | Verdict, on paper |
|---|---|
| Ask the daemon, which has no race on its own loop | A migration would wait for a daemon that is down, and for a new message |
| Leave out single pages | The streamer fills small holes on its way at both ends, and a skipped page that it holds back would stop its readahead. Groups of 64 pages share one word of flags |
| Hint again in later passes | The target may have older contents of a page that has been freed since |

## Evidence

The times are in [3054](3054-what-a-migration-still-costs.md). Under libvirt, with `--postcopy`, a running Linux guest sent 28,300 of its 67,700 pages. Under emulated KVM, a guest filled 80 MiB while it migrated, and had every word right afterwards. The same tester found every page right in 14 migrations of the final design through faults, and the used file was overwritten.

Only QEMU 7.2 has run this. A QEMU that lacks one of the functions sends every page.
