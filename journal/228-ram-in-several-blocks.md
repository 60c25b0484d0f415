# RAM in several blocks

## The problem

The library paged the first mapping that was at least as large as the resident limit. A guest with two NUMA nodes of 128 MiB and a limit of 160 MiB had no such mapping.
It booted unpaged, and `run` killed it after 30 s. RAM in a memfd or a file was refused.

## Which mappings are RAM

The pager needs the whole size when the first block appears, and a mapping does not say what it is for.

- **Page every large mapping, until the VM's size is used up.** Video memory would take the room of a DIMM, and the quota would have to cover the VM's size instead of its RAM.
- **Read QEMU's own variables, which it exports for its modules.** Their layout changes between releases.
- **Read the command line. Chosen.** The launcher lists the memory back ends in the order in which QEMU makes them, and marks those that the machine, a NUMA node or a DIMM uses. The library matches them by size.
  The same reading refuses vhost-user and passthrough by name before QEMU starts. It cannot see a DIMM that is plugged in later, so that stays ordinary memory.

## One range

One pager for each block would divide the resident limit between them for good. So the blocks share one memfd and one mapping. QEMU reserves addresses for a block, maps it there with `MAP_FIXED`, and then uses
whatever address that call returned. The library returns the block's place in its own range. QEMU goes on to unmap what it takes for the tail of its reservation, which is now the next block, so the library ignores that call.
The price is that no guard page lies between the blocks.

`host-nodes=` makes QEMU call `mbind` on one block, which would split the mapping. The library sets the policy through a temporary second mapping, since for shared memory the file keeps it.

## Files, and vhost-user

A back end's memfd or file is simply left empty. That is wrong for a file that has contents, or that another process reads, so those are refused.

A vhost-user back end maps the RAM itself, and a hole would read as zeros there. It would need a userfaultfd of its own, and each eviction would have to protect the page in every such process.
We cannot do that for a program that we did not start, so it is refused. A hot-plugged one is stopped when QEMU tries to send it the file.
