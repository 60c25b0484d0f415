# N789: `init` misreads an IPv6 address

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review suspected it, and had no script. `tierswap init --etcd fd00::1` wrote `[fd00:]:1`.

## Cause

The last group of the address passed for a port.

## Fix

An address with a port must have its IPv6 part in brackets. One without brackets has no port, and gets the default.

## Test

`operator_test.Installing.test_an_ipv6_address_needs_no_brackets_without_a_port`, which fails without the fix.

## Cost

A config with an address such as `::1:7000` is refused, with the right spelling.

## What failed

Nothing.

## Attack

Run: `init` with `fd00::1`, `[fd00::1]`, `[fd00::1]:99`, `::1`, `::ffff:1.2.3.4`, `fe80::1%lo` and `fd00::1:7000`, for all three kinds of node. The addresses to listen on were right.
