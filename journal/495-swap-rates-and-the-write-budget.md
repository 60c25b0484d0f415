# Swap rates, a write budget, and who is to blame for a stall

## The problem

A trial as a cloud's platform team found that nothing limited what one tenant wrote. A thrashing guest could wear out the drive, and it made the whole cluster UNHEALTHY.

## Where to delay

| Option | Verdict |
|---|---|
| Delay the write, in `Vm::swap_out` | One place for both front ends. But victims would sit write-protected, and hold the host's eviction window, which neighbours share. Not built |
| Delay the fault, when it takes a frame | On the fault threads' hot path, for a limit that most VMs do not have. Not built |
| Delay the choice of victims, and a swap disk's write before it starts | Chosen. Nothing shared is held during the wait. Without a limit it costs two comparisons a batch, and no timer |

A borrower with a low rate would have kept its lender waiting: 800 pages at 16 a second are 50 s. So evictions that repay frames are exempt, and in simulation the lender has its memory back within 2 s, as without a limit.

The rate is in the VM's record and changes with its quota. The guest's notes, where `--min` lives, were the other choice, but a hypervisor can write those, and a swap disk has none.

## The budget

One bucket for the host would stall every guest once one had emptied it. So each VM is paid an equal share, and what it leaves goes to a common reserve, as in Linux's HTB. Writes are charged 4 KiB a page, and the reserve is corrected every 20 ms from the journal's count of real bytes.

In the unit tests, the bytes written in an hour are within 1% of the budget, whether a page really costs 1 KiB or 12, and a light writer beside two heavy ones never waits.
A wrong guess: the simulated host was expected to use its whole budget at once. It used 77% over five minutes, because the bystander was still saving up its own share.

The buckets are not saved, so each start of the daemon grants 45 minutes of budget. Against a drive's life of years that did not seem worth a file.

## Thrashing

A thrashing guest mostly waits for frames, which the stall meter blamed on the host's speed. Now a stalled guest that is served 1,000 pages a second, or is throttled, is short of memory. That is a warning that names it. A slow host still shows as STALLED, through the guests that get few pages.
The metrics name it only with `vm_metrics`, since their port asks for no key.
