# A loop that keeps its own timers

## The problem

Every read of NVM waits 10 µs and every commit 20 µs, on a timer. A timer that sleeps is late by more than
that, so the stand-in would be several times slower than the medium it stands for. Meanwhile nearly every
other timer is a deadline that is cancelled before it is due.

## Options

| Option | Verdict |
|---|---|
| An Asio timer for each wait | Each new earliest timer costs a system call, and every one that fires costs a wake-up: see the 50 µs row below |
| Busy-waiting in the read | Exact, but it holds up every other request |
| Polling all the time | Exact, and a core for an idle host |
| **Timers in an ordered map, with one Asio alarm; poll for I/O when one is within 30 µs, else sleep** | Chosen |

The alarm is only ever brought forward, so setting and cancelling a deadline makes no system call. Timers are
looked at between any two callbacks.

## Measured

1,000 waits each, on a shared 32-core VM:

| Asked | p50 | p99 | How |
|---|---|---|---|
| 10 µs | 10.3 | 15.3 | polls |
| 20 µs | 20.2 | 38.9 | polls |
| 50 µs | 88.8 | 179 | sleeps |
| 1,000 µs | 1,074 | 1,333 | sleeps |

So an added latency set above 30 µs comes out about 40 µs too long. It never comes out short.
