# N857: A refused write of an incoming copy is read later

Found by an independent tester who read the code.

## How it showed

While a swap disk is being copied to a host, each change is stored, and then recorded in a file. If the record fails, the change is answered with EIO although it was stored.
In a test that file could not be written for a moment. The rest of the disk was then copied, and a read returned the refused bytes. That breaks P10. QEMU ends its migration at the first error, so it takes a client that goes on.

The tester had suspected the limit of 1,024 ranges. A write beyond it is stored and refused too, but was never readable: its range did not count as copied.

## Cause

After any other failure the range still counted as copied.

## Fix

After every failure the range counts as not copied, so the disk stays unreadable until an acknowledged change has replaced it. The file is removed too, since it may list a part of that range. The next change writes it anew. Zeroing takes the same path.

## Test

`NbdExportTest.AWriteThatCouldNotBeRecordedIsNeverRead` and `.NorIsOneOverAPartThatWasCopiedBeforeARestart` fail without the fix. `.NorIsOneThatMadeTooManyPieces` passes with and without it.

## Cost

If the daemon restarts between such an error and the next change, the copy must begin again.

## What failed

On paper: hanging up in place of the error. QEMU would connect again and repeat the write, so the migration would hang and not fail.
A file that can be neither written nor removed still lists its old ranges after a restart.

## Attack

The change and its callers were read, and its unit tests were run. No real migration was made to fail. Nothing was found.
A write of several chunks that fails can leave its earlier chunks counted as copied. P10 covers only writes of one page.
