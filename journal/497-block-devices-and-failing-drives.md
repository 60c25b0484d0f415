# Block devices, large sectors and failing drives

## The problem

A block device "held 18446744073709551615 bytes". Direct I/O needed 512-byte sectors, a pool node could not grow, and a host whose drive hung answered `/health` with 200.

## Whose device is it?

| Option | Verdict |
|---|---|
| Ask libblkid for signatures, and zero the device if there is none | It destroys whatever libblkid does not know, such as a plain dm-crypt volume. Not built |
| Take only a device that reads as zeros | Chosen. The daemon never erases anything. The first start reads the whole range, where a file would be written out |

A blank device in the place of a used one would count as a lost disk, and cost the host its local pages. So a note takes the NVM file's place in the data folder. With it, a blank device is refused as damaged, and a config that has lost `nvm_device` makes no new file.

## Sectors of 4 KiB

The format writes 512-byte sectors. Padding all to 4 KiB would change it, and waste NVM. Instead the file layer reads the rest of a partly written sector, as the page cache or a 512e drive would. A commit's reads go out together, so it waits for one more read. That cost was not measured, since no such drive was at hand.

## Growing a pool node

The journal could already grow. The trap was that connections cut segments into blocks of the size that the *configured* NVM would have, while a grown disk keeps its old one.

## A failing drive

Counting guests' failed reads was rejected: one unreadable page is retried without end, and an idle host would notice nothing. The daemon reads a random block each second, and 32 more after a failure. Three failures among those, or an access that hangs for 10 s, close admission.
