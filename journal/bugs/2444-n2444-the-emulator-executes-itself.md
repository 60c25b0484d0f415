# N2444: `tierswap-qemu` under QEMU's name executes itself for ever

Found by an independent tester (a model).

## How it showed

A link named `qemu-system-x86_64` at the head of `PATH` is the obvious way to page domains whose XML names no emulator. It gave no answer to `--version`, and kept a core busy.

## Cause

The search of `PATH` found the program itself.

## Fix

The search passes over any file that is this program. A script or a copy under that name cannot be recognised so. Therefore a variable names the program that was taken for QEMU, and a `tierswap-qemu` that finds it set refuses with that name.

QEMU is now looked for first, so a machine without one no longer gets a VM for nothing.

## Test

`qemus_name_test`.
