# N958: `tierswap run` leaves RAM unpaged that a script or a file describes

Found by an independent tester of the clients and connectors.

## How it showed

A script started QEMU with a DIMM, or `-readconfig` described one. Only 128 of 176 MiB were paged, without a warning, and the rest was outside the host's budget.

## Cause

The launcher finds the blocks of RAM on the command line that it is given. Without that, the library pages the first large block.

## Fix

The launcher refuses `-readconfig`. The library stops a program whose options the launcher has not seen, if they name a memory back end or such a file.

## Test

`ram_layout_test.UnsafeRamTest.test_so_is_ram_that_the_command_line_does_not_show` fails without the fix. The tester's script passes.

## Cost

Such a QEMU is refused even if it has only one block. Give its options to `tierswap run` itself.

## What failed

Nothing.

## Attack

Run: `--readconfig`, a script that adds a DIMM to the options that it is given, and one that passes a DIMM on, which are all refused; and a script with one plain block, which is paged whole. Nothing was found.
