# 445. A poller for all guests lost again

## The problem

Delivering a fault, the handoff and the guest's wake-up are 38% of the stall of `servers` ([432](432-where-the-stall-goes.md)). A thread that polls for all guests removes the first two.
It had won on one processor and lost on another ([390](390-where-a-faults-time-goes.md)). We blamed its blocking reads and the guest's sleeping core, and built one without either weakness.

- One thread polls. Whenever it takes a fault, it lets three sleeping standbys receive the next ones, so no fault waits behind a read.
- It can wake the guest *before* the page is there, so that the guest's core wakes during the work.

The code is in the commit "Try a poller for all guests, with standbys and early wake-ups". Designs took turns of 170 ms within one run, as in [440](440-the-handoff-still-pays.md).
The lines that recorded each wait in the replayer, and that polled the pool's socket, were not committed.

## A small program promised much

Thirty threads slept and faulted, on 6 cores of an AMD EPYC VM of family 26, and a handler did 20 µs of work. The mean wait was 143 µs with the handoff, and 65 with a poller.
On those cores the real pager gained too: 241 µs of waiting for each fault became 197.

## On a quiet machine

32 idle cores of an AMD EPYC VM of family 25, one run for each column. Each figure is all waiting, in µs, for each fault that reached the pager, without waits of over 3 ms.

| | `servers` | Its delivery; wake-up | `vms` | `vms-flash` | One host of `servers`, direct I/O | Six of its guests, through KVM |
|---|---|---|---|---|---|---|
| **The handoff** | 214 | 27; 29 | 198 | 195 | 317 | 611 |
| Bring the guest to its fault thread | 203 | 27; 34 | 204 | 200 | 305 | |
| No handoff and no real-time priority | 215 | 36; 41 | 188 | 249 | 323 | 734 |
| A poller | 330 | 26; 171 | 392 | 419 | 444 | 594 |
| One that yields | 232 | 56; 43 | 277 | 300 | 340 | 575 |
| It also wakes the guest during the read | 219 | 56; 34 | 267 | 312 | 343 | 555 |
| Or before decompressing | 240 | 63; 38 | 277 | 317 | 351 | 576 |
| Or polls for the pool's answer | 220 | 51; 43 | 276 | 298 | 325 | |
| Or binds the guest to the core where it faulted | 233 | 50; 38 | 222 | 267 | 323 | |
| Or to the poller's | 214 | 51; 26 | 199 | 247 | 320 | |

A local fault's p99 on `servers` was 596 µs with the handoff, and 988 to 2,511 with a poller. The last two rows are unsafe as built, since the guest can run while it is bound.

## The choice, and the wrong guesses

The handoff stays. The best poller draws level with it, and costs a core. Through KVM it gains up to 9%.

- **Blocking reads were not the cause.** The figures fit a scheduler that wakes threads on cores that are running, which the poller's always is. Either guests wait behind the poller, or it yields and faults wait behind them.
- **A poller's caches are not warm.** Looking up, reading, decompressing and installing took it as long as they take a thread that has slept. The profile of that work is flat: the largest parts are zstd and `UFFDIO_COPY`, with 9 and 7% of a fault thread's time.
- **Six cores do not predict 32,** nor does a small program predict the pager.
