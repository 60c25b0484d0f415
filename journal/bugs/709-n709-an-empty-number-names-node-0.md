# N709: An empty or padded number names another node

Found by an independent tester of the operator's tools.

## How it showed

`tierswap host rm "$N" --force` with `N` unset retired host/0 and deleted its VMs. `pool drain ""` drained pool/0, and `host rm 010 --force` retired host/8.

## Cause

CLI11 takes an empty argument for 0, and digits after a zero for octal.

## Fix

Every option that takes an unsigned number, in every command, accepts only decimal digits without leading zeros.

## Test

`cli_test.BadInput.test_an_empty_or_padded_number_names_no_node`. The tester's script passes.

## Cost

A script that pads its numbers with zeros is refused.

## What failed

Nothing.

## Attack

`host drain`, `set`, `trust-disk` and `discard-pages` were run with empty or padded numbers, and the first with signed and overlong ones too. All were refused, as were empty sizes and an empty `--id`. A hexadecimal `--id` still works. The options of both programs were read, and a search found no documented or tested use that is now refused.

Signed options were not covered: `keys renew --days 0100` gave 64 days. They are now.
