# N2443: A core dump silently lacks the guest's RAM

Found by an independent tester (a model).

## How it showed

With `dump-guest-core=on`, a paged QEMU's core had none of the guest's RAM, and nothing had said so.

## Cause

Paged memory has `MADV_DONTDUMP`, whatever QEMU asks for.

## Fix

The setting cannot be honoured. Linux serves no userfaultfd for a process that is dumping core, so swapped-out pages would pass for zeros.

So a guest that names `dump-guest-core=on`, or `dump=on` for a back end of its RAM, is refused at its boot, and is pointed to the monitor's `dump-guest-memory`. One that migrates or is restored is only warned, since an earlier release may have started it.

QEMU's own default is to dump the RAM, and refusing that would refuse every plain command line. The manual states that such a core lacks it. libvirt turns the setting off unless it is asked for.

## Test

`QemuCommand.RefusesToBootAGuestWhoseRamIsToBeInCoreDumps`.
