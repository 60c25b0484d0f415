# X1: One misread during a write destroys the pages beside it

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

A drive misread one block once, while one VM wrote a page. Eight of another VM's nine acknowledged pages were errors from then on.

## Cause

A commit wrote 512-byte sectors. The page cache, or our own code for devices with 4 KiB sectors, read the rest of the block and wrote it back unchecked. The right bytes were in memory, but were used only after a read error. Seals and a pool node's refills wrote in the same way.

## Fix

The journal writes only whole blocks, and fills them from those verified bytes. The second attempt after a failed write, and the padding of writes, are gone.

The simulated disk now has a cache that keeps misreads, and takes the rest of a partly written block from an unchecked read.

## Test

`tests/recovery/misreading_drive_test.py` puts a node on a drive that misreads: under ext4, and as a device with 512-byte or 4 KiB sectors. `test_a_host_writes_no_misread_back` fails at c7a19e5d on the first and the last.

`EachRead` in the simulator makes each read of a host, and of a pool node, wrong once in turn, on all three media. The first script passes, also with `--device`.

## Cost

On a device with 512-byte sectors, a small commit writes about 24 KiB instead of 4 (on paper). The other media always got whole blocks. `nvm_written_bytes` still counts sectors. Each write that is not whole blocks is copied once more.

## What failed

Whole blocks alone broke the check for a disk that is blanked or replaced beneath a running host. Its marks shared the superblocks' blocks, so each seal put them back. Four existing tests showed that. The marks now lie in a free extent of the log's reserve, which is used last of all. Only the run that wrote them reads them, so the format is unchanged.
