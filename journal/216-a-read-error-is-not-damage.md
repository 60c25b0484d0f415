# A read error beside a bad journal block is not damage

## The problem

In seed 7302199 of a895e45, one block of a pool node's journal went bad, and the node restarted. 2 ms into its start, all reads of its disk began to fail for half a second.
The replay had read the first copy of the log, with the bad block, and could not read the second. It called a frame unreadable only if *both* copies failed to read. So it
reported "the NVM is damaged", and offered emptying the data folder as a remedy, for a disk that was whole half a second later.

Reading the code showed a worse case of the same mistake. If the bad block holds the last commits, and a power loss has erased the rollback marker, nothing says that the log should go on.
The replay then took the gap for the end of the log, and dropped acknowledged commits without a word. `ABadBlockAndAPassingOutageLoseNothingAndAreNotCalledDamage` finds both cases in the earlier code.

## Options

| Option | Trouble |
|---|---|
| Refuse to start if either copy of the missing frame is unreadable (on paper) | One unreadable block and an ordinary torn commit look like that, and must need no operator |
| Change only the message (on paper) | It leaves the silent case |
| **Tell an outage from a bad sector, and call it damage only if both copies were read. Chosen** | A second read of each bad sector at a start |

A sector of the log now counts as unreadable only if it fails, the device then answers a read of a superblock, and it fails again. One outage cannot cause that. If the device does not answer, the node
stops with "the NVM cannot be read", and its service manager starts it again. The last commit's data was already read in this way, and both now share `salvage_twice`.

If the log is known to go on, and one copy of the missing frame is wrong while the other is unreadable, the refusal is "cannot be read" too. That message no longer offers to empty the folder. It says
to start again, or to copy what is readable to another device. If the copy lacks the frame as well, it is refused as damaged, with the full advice.

## What remains

Suppose that one copy of the newest frames is wrong, the other is unreadable while the rest of the device answers, and the power failed within 0.1 s of those commits. That is damage to both copies,
and looks like one bad block beside a torn commit. The commits are undone, as [141](141-telling-damage-from-the-end-of-the-log.md#what-remains) describes.
