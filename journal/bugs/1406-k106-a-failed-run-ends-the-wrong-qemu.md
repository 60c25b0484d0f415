# K106: A failed `tierswap run` ends another's QEMU, or not its own

Suspected by testers (models) of the fixes for [N718](718-n718-run-harms-its-neighbours.md) and [N814](814-n814-run-ends-a-detached-qemu.md), and then reproduced with real QEMUs.

## How it showed

- A run whose script failed killed a nested run, which was another copy of the program under another name.
- A run that a shell had started with `exec`, beside another child, left an unpaged QEMU with `-daemonize` running.

## Cause

A nested run was known only by its file's name or identity. And a run with earlier children adopted no orphans, since it could not tell whose they were.

## Fix

Each run names its process `tierswap`. One that has children forks first, and does its work in the new process, which has none.

## Test

Both cases of `nested_run_test` failed before the fix.

## Cost

One more process for a run that had children. A renamed copy of an earlier release is still not recognised.
