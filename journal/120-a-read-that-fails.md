# A read that fails is no proof of a loss

## The problem

Rereading the cleaner showed that it marked a page lost for good when its second read of a record failed with an I/O error, even with the page in DRAM.
The simulator had never seen it: its only read error was a sector that stayed bad. Devices also fail for a moment, while a controller resets.

So the simulator now makes all of a node's reads fail for about half a second, and excuses nothing for it. The same mistake was in five places.

| Where | What a passing error cost | Now |
|---|---|---|
| The cleaner | The page, for good | It seals the page anew from DRAM, or else leaves the record where it is and comes back. Only bytes that were read and are wrong convict |
| A swap-in from local NVM | An error after three reads in a row, which stops a guest | It keeps trying for 2 s |
| A swap-in from the pool | An error after 0.3 s, if the other copy had gone (seed 14) | A failed read counts as a seventh of a denial |
| Repair (seed 30280 on d397bb3, one in some 300,000) | The only holder sent two copies full of holes, counted them as equal to its own, and **gave its own up** | It keeps a damaged copy until ten more tries, 2 s apart, have failed |
| Starting | The disk passed for empty or old, was written to, and **every local page was given up** | The node does not start, and says why |

## Options for a record that stays unreadable

- **Give it up after a longer wait.** Any limit is a guess at the device, and the loss cannot be undone.
- **Leave it. Chosen.** One extent stays taken until that page is written or freed, as a disk retires a bad block.

## A wrong guess

The swap-in's patience was first a time. Seed 323 paused the host during it, and the host woke with its 2 s gone after two tries. It now counts tries.

The pauses between them then doubled, so the last two were three quarters of the whole. In 2 of 100,000 seeds (43553 and 85138 on acc07bc) the clock jumped during both. They now grow by a millisecond each.
