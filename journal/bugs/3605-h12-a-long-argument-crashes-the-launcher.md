# H12: A long argument crashes the stand-in for QEMU

Found by an independent tester (a model).

## How it showed

After `tierswap qemu enable`, a QEMU without `-name` died of SIGSEGV if its last argument had 60,000 characters.

## Cause

`std::regex` recurses for each character. It also read the lines of `-readconfig` and the names of devices.

## Fix

`src/launch` uses no regular expression. Each was a comparison or a split.

## Test

`QemuCommand.ReadsAnArgumentOrALineOfAnyLength` crashes without the fix.

## Cost

None.
