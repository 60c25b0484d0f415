# N853: An NVDIMM is paged in place of the RAM, and a DIMM is missed

Found by an independent tester of the clients and connectors.

## How it showed

With an NVDIMM that had `pmem=on` and the size of the RAM, the NVDIMM was paged and the RAM was not, or the start was refused for an untrue reason. A DIMM whose back end was named by its path, or with `-set`, stayed unpaged without a warning (P86). No byte was wrong.

## Cause

QEMU maps such an NVDIMM twice if the file system refuses `MAP_SYNC`, and the library counted both calls. The launcher knew a back end only by its plain id in `-device`.

## Fix

The library tries `MAP_SYNC` on one page first, and does not count a call that will fail. A path counts as the id at its end. A `memdev` in `-set` or `-global` is refused.

## Test

Both tests of `ram_layout_test.WhichBlockIsRamTest` fail without the fix, and the tester's script passes.

## Cost

A guest that names a back end with `-set` or `-global` must name it in `-device` instead.

## What failed

Nothing.

## Attack

Run: 14 layouts, with a look at which mapping backs the guest's addresses. They had NVDIMMs of the RAM's size that were shared, private or read-only, RAM with `pmem=on`, and DIMMs that were named by a path or with `-global`.
Found only that a DIMM stays unpaged, without a warning, if its path ends in a slash. [N815](815-n815-a-back-end-named-by-a-path.md) mends that.
