# M8: The untouched RAM of unpaged guests is lent

Found by an independent tester (a model). No fault is needed.

## How it showed

A borrower kept its loan beside a domain as large as the machine, if that RAM was on tmpfs, had been hot-plugged, or belonged to a stock QEMU that started after the daemon.

## Cause

The RAM was taken from the command line, and any `mem-path` made it zero. The census was repeated only while it knew of an unpaged guest.

## Fix

The census runs every second. A QEMU's RAM is its writable mappings that Linux cannot drop again, if they have 128 MiB or the size of one of its back ends. Their kind comes from the device's number and `mountinfo`, so the daemon opens no path that another user names. The launcher looks at its own files' folders.

## A wrong guess

At first virtio-mem counted too. A tester showed that a large device with nothing plugged then called in every loan. Nothing outside QEMU says how much is plugged, so it is left out if the command line has it.

## Test

`tests.memory.unpaged_start_test`, and `UnpagedRamTest`. For the cost, see [3550](../3550-placing-each-page.md).
