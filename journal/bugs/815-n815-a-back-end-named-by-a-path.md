# N815: A memory back end that is named by a path is left unpaged

Found by an independent tester of an earlier fix.

## How it showed

With `-device pc-dimm,memdev=/objects/d/`, the DIMM was ordinary host memory, and nothing said so (P86).

## Cause

The launcher took what follows the last slash for the back end's id. QEMU skips the empty parts of a path.

## Fix

Trailing slashes are skipped. If no `-object` has the id that is left, as for a path through the link of another object, the start is refused. `memory_backend`, which QEMU takes for `memory-backend`, is read too.

## Test

`QemuCommand.FindsABackEndByAnyPathThatQemuTakes`, `QemuCommand.RefusesABackEndThatItCannotFind` and `ram_layout_test.WhichBlockIsRamTest` fail without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Both `QemuCommand` tests were seen to fail with the fix taken out. A real QEMU was paged with `memory_backend=/objects/d/`, with `-numa node,memdev=d//`, and with a back end in JSON, as libvirt writes it. QEMU 7.2 itself refuses `memory-backend=pc.ram` with no such object, so the new refusal costs nothing there. Nothing was found.
