# 411 A memory guest notes its pages' versions

## The problem

A guest's notes held one bit for each page: saved, or zeros. It took whatever the index had for a saved page. So each hole in recovery was a wrong page for it.
Its claim, its count of swap-outs and the marks on its records each closed one such hole, and one was still open: two copies of a disk gave their next guests the same mark. A script then had one guest read another's memory (N602).

A record already authenticates as one version of one page, and versions count up from a random point in each run. Only the guest did not know which version to expect.

## Where to keep 8 bytes a page

The table must outlive the daemon, and a guest that 0.1.0 started has sealed notes with no room. Only the last row was built, with two kinds of file.

| Option | Verdict |
|---|---|
| Larger notes, and a new hello | Running guests and programs that follow the documented hello stay unprotected, so the pager has two modes for good. A new library is refused by a daemon that has not been restarted yet |
| One keyed sum of all versions, in the spare room of the notes' first page | It fits every guest. But one lost page spoils the sum, and would stop a guest that could have run on. It also has to change atomically with the saved bit |
| A System V segment, named in the notes | It leaks when a daemon dies for good, and logind may remove it |
| The VM's lock file, for all guests | It has the right lifetime, and was built first. But every hypervisor of the group can read it, and versions show the order of another tenant's evictions |
| A file beside the socket, for all guests | One mechanism. But a store to a mapping cannot report a full file system, so it cannot be sparse, and the fault path would depend on where that folder lies |
| **An optional fourth memfd in the same hello, and that file for guests without it** | Chosen. The pager has one mode |

0.1.0's daemon has room for a fourth descriptor in its control message, and ignores it. So either library works with either daemon. Both were run under a 0.1.0 host, which was then replaced by this build, and read every page.

A page that 0.1.0 saved has no version. Once the claim is accepted, a background pass notes what the index has. Until then such a page passes as it did before, so no fault waits for the pass.
A flag then ends that allowance, and a table that has been wiped gives errors.

## What was kept

The claim and the marks stay. A hypervisor can write its own notes, so only they keep it from a predecessor's pages. They are also all that a page of 0.1.0 has at the first attach.
Marks now start at a random point in each run. Two copies of a disk still give the same one once in 2^31 times, since a record has no more room; an honest guest then has the versions.
The price is that a hypervisor which has collected N claims has a chance of N in 2^31 after a restart, where counting up gave it none.

An overwrite of a pool page still waits for a catalog. `pool_reuse.pml` with `-DMEMORY_GUEST` shows that it need not (9.7 million states), and that reuse of space still needs both its catalog and its counter.
Whoever removes the wait must also change `Vm::is_unreachable`, and keep it for a change of guest.

## Cost

On paper: one load on a fault, and one store on an eviction. The table takes 0.2% of the ranges that have been swapped out. No timing was taken.

## How it was checked

Two planted bugs, an old catalog and an old disk that passes for current, give a scripted guest errors and no wrong page. With the check taken out of the fault thread or the loop, the scripts find wrong pages.

We expected random seeds to show the same many times over, and they hardly do. These are 200 seeds with only memory guests, no check below the guest, and a claim that ignores its count:

| Planted | Seeds with a wrong page, without the check | With it | Seeds in which it refused a version |
|---|---|---|---|
| A catalog lists old slots | 1 | 0 | 2 |
| An overwrite waits for no catalog | 0 | 0 | 0 |
| A disk behind its marker passes | 0 | 0 | 0 |

The likely reason is that a guest ends at its first lost page, and after the loss of a disk most are lost. The scripts therefore give each page to a twin of the guest.
The script for the old catalog took five attempts: the stale copy was never found until the host was cut off from the pool before the overwrite, and the pager was made to evict the page anyway.
