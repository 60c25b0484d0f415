# 3080. Watching an unpaged guest

## The problem

An operator could learn how far to overcommit only by squeezing a tenant. `tierswap assess` must see which pages an ordinary QEMU's guest touches, on a host where nothing is paged, no daemon runs, and the kernel is Debian's.

## The obvious way is wrong

Tools for working sets write to `clear_refs`, and read `Referenced` in `smaps`. We touched 1,024 of 16,384 pages after that write. The result was the same on Debian's 6.1 and 6.12, emulated with nested paging, and on a 7.3 with a software KVM (processes).

| Touched by | In small pages | In huge pages |
|---|---|---|
| The process itself | 1,024 | 16,384 |
| A virtual processor | **0** | **0** |

A guest sets accessed bits in KVM's tables, and those two files know only the host's. So a KVM guest would seem idle, and safe at any ratio. And QEMU asks for huge pages, which have one bit each.

## Options

| Option | Verdict |
|---|---|
| Idle page tracking | It reads KVM's bits. Neither Debian kernel has it, and a huge page still has one bit. Not built |
| DAMON | Only 6.12 has it. Its settings belong to the machine, and it too sees a huge page whole. Not built |
| Clear the soft-dirty bits, which makes KVM drop every mapping, and then read `smaps` | Every page of the guest faults again, and huge pages stay whole. On paper, KVM's two marks in one fault also turn a referenced page into an active one, which `smaps` does not count. Not built |
| KVM's dirty log, through QEMU's monitor | Only stores. Not built |
| Split all huge pages | It slows the whole guest. Not built |
| **Split a sample, call it cold, and read the frames' flags** | Chosen |

The split makes KVM drop just those mappings. Each touch then faults once, and KVM marks that small page. `MADV_COLD` does both the split and the clearing, from another process, and `MADV_COLLAPSE` undoes it.
An emulated guest leaves no flag. But only the sample is unreferenced, so the sum in `smaps` tells how much of it is still idle.

`SampledRamTest` touches every 16th page, every second, and all, and must see that within 2% of the sample. It passes under KVM and without, from huge and from small pages, on Debian's 6.1 and 6.12, each with the multi-generational LRU on and off (emulated). **It has not run on hardware KVM.**

## What we got wrong

- **We took KVM to map one page for each fault.** Without its TDP MMU it maps the neighbours too: every 16th page looked like half of them. On such a machine the command now gives no figure.
- **We first meant to clear the marks and then split.** But KVM marks a page as it drops an accessed mapping (`kvm_set_pfn_accessed`), and all 512 parts would inherit that. So the marks are cleared after the split. What the guest touches in those microseconds is missed.
- **We expected khugepaged to reach a large guest's sample only slowly.** It rejoins eight ranges every 10 s, which would look like 400 touches a second, or 5% of stall (paper). On 7.3 it took a quarter of the sample of a guest of 8 GiB within two minutes. Under KVM, each page's touch is therefore remembered, and a rejoined range is split again. For an emulated guest only the sum is known. So the reading after a rejoining is replaced by the one before, and the window ends once a quarter is gone. That cut short 8 of 34 windows of five minutes (processes).

## A real guest under KVM

The command watched a Linux guest of 192 MiB under the KVM of an emulated machine. It reported 1 MiB while the guest was idle. When the guest checked every word of 80 MiB once, it reported 83 on Linux 6.1, and every word was right.

On 6.12 it reported 76, and twice 83 with khugepaged at rest. A rejoined range loses its touches since the last reading, and one step of khugepaged is a twelfth of so small a guest. Of a full sample it is a 32nd, once in 10 s.

## The sample and its cost

A recorded VM was replayed in 344 MiB, all of which was sampled, and 24 times side by side in 8 GiB, of which a 16th was (processes, one run).

| Touched, in % of the RAM, after | 1 s | 4 s | 8 s | 15 s | 30 s | 60 s |
|---|---|---|---|---|---|---|
| 344 MiB | 4 | 22 | 28 | 37 | 59 | 62 |
| 8 GiB | 5 | 20 | 28 | 36 | 46 | 56 |

The large one has 24 times the work, and may have lagged on the busy machine; we did not separate that from the sample's error. Watching it for two minutes took 2 s of a core. Both had all of their huge pages back afterwards.

## What it leaves out

- A range with holes, swapped pages or pages that KSM shares is not sampled, since making it huge would take memory. If those hold over a tenth of the RAM, there is no figure. That will hit hosts where KSM has merged much.
- Under KVM, a page that only QEMU touches, as for a device, seems idle.
- RAM in a memfd is refused. It may well work under KVM, and was not tried.
