# What a thin VM costs

## The problem

Admission charged a VM for its quota only, but its size decided what it could take. An outside check showed two ways.

- The page table allocated 10 KiB for each 2 MiB of a VM that was ever touched, and never gave it back. A VM of 256 GiB with a quota of 1 MiB wrote and
  trimmed one page in each 2 MiB. The daemon grew to 1 GB, the journal kept room for every such chunk, and a neighbour was refused.
- After the loss of a disk every page is lost until it is written or freed. Freeing one allocated its chunk too, so one `swapon -d` filled the journal for good.

The second has a floor. A guest can free any subset of its lost pages, a freed page must read as zeros, and the others must not. That takes a bit for each page of
the *size*, durably. So no design admits every size, and the size must be charged.

## Options for the table

Only the one chosen was built. The other figures are on paper.

| Option | A page among its neighbours | A page alone | Trouble |
|---|---|---|---|
| Keep the chunks of 512, and free empty ones | 20.3 bytes | 10 KiB | A VM could take 2.5 times its quota in DRAM |
| **Chunks of 512 with leaves of 32** | 20.5 bytes | 896 bytes | One more pointer to follow |
| Entries packed behind a bitmap, found by counting bits | 21 bytes | 350 bytes | Each insertion moves entries, and the DRAM tier keeps pointers to their heat |
| A hash table | 30 to 55 bytes | The same | Over 1% of the swapped bytes, and no order for dumps and trims |

Lost pages no longer have entries. A recovered VM has a bitmap of the pages that were freed, allocated 4,096 bits at a time. Lists of ranges would be smaller
for `swapon -d`, but 64 times larger for a guest that frees every other page, and it is the worst case that is charged. A trim is logged as a range. It marks only stored
pages as busy, and passes over parts that were never used without a commit.

Heat nearly kept the leak alive. It was forgotten when a free was staged, but a read before the commit warmed the page again, and one warm page keeps its leaf. We found
that by reading. Heat is now forgotten when the free is applied too, unless a memory guest holds the page.

## The charge

`Footprint::of_vm` is the one formula, for admission, the pool's reservation, `plan` and `bench`. [Deployment](../docs/sizing.md#what-a-vm-is-charged) has its figures.

A pager takes up to 40 bytes for each page of its guest, and `vm add` is not told whether a VM will have one. Charging every VM for a pager of its whole size would cost a
swap disk of 32 GiB 480 MiB that it never uses. Charging at the attach would refuse a guest after its VM was admitted. So a VM is charged for a guest of up to 32 times its
quota, and a larger guest is refused. The default limit on memory follows from the NVM and not from the machine's RAM, so that `plan` gives the same answer anywhere.

## Results

On processes, with 32 MiB of NVM: a VM of 256 GiB is refused, with the reason. One of 112 GiB is admitted. Writing and trimming a page in each of its 2 MiB took 3 s and moved the daemon
from 27.5 to 28.3 MB. Trimming all of it after the loss of a disk harmed nobody, though its bitmap's room then left a neighbour 2,934 local pages; a VM of 32 GiB left it 5,647.
The pool's reservation covers that difference from the admission on.
