# 2994. A thousand hosts that start together never serve

**Fixed.** No page was wrong or lost.

## What happened

A thousand real daemons made their first start in the same second, on separate machines ([2993](../2993-four-hundred-hosts-and-a-thousand.md)). After three minutes none served, and all were waiting for etcd. Emulated hosts had never shown it: 320 of them start at a time, with one client each.

etcd itself used a fifth of a core. Each supervisor's proxy used all of its thread, and accepted 270 connections a second. Its queue held 4,096, and 3,800 of those had been closed by their callers.

## The cause

A host gave up on a read after a second, closed that connection and its idle ones, and connected to the next member. Once the queue was a second long, every handshake was with a caller that had gone.

| Fault | Now |
|---|---|
| A timeout threw the handshake away, and the next call began another | It may finish for 10 s more. The next call waits for it, and uses that connection |
| A late answer cost its connection and all idle ones | It is read and discarded, and they stay. Only a failure closes them |
| A client kept two connections, and a starting host makes about four calls at a time | It keeps eight |
| The proxy compared each caller's key with those of all earlier callers | It looks the key up |

The four were not measured apart. With them, the first host served after 8 s, half after 26, 90% after 31 and all after 40, with half as many cores on every machine (one run).
The tests are `KeptHttpsConnection.OutlastsACallThatIsAnsweredTooLate` and `IsOpenedOnlyOnceWhileTheServerIsLate`. A start after a power cut asks more of etcd, and [is still too slow](2995-a-thousand-hosts-after-a-power-cut.md).

## N2998: a handshake that a partition has caught

**Fixed.** The change above let such a handshake keep new calls from that member for up to 10 s, even if the partition healed sooner, since TCP doubles its wait to retransmit.

| Option | |
|---|---|
| Wait for a late handshake for only a second, and then begin another | Rejected on paper: a thousand hosts would begin 1,000 a second, and a member accepts 270 |
| **Keep it only while the member's kernel answers** | Chosen. A busy member's kernel acknowledges packets, and one that is cut off does not |

A handshake whose bytes are unacknowledged when its call times out is closed. Any other gets a TCP keepalive each second, and breaks at the first that is missed, within 2 s of a cut. That also covers a cut that has caught only the member's reply.
The cost is that one lost packet can end a late handshake, as every timeout did before the change above.

The tests are `LateHandshake.*`, on real sockets with a filter that drops their packets. The time from a heal to service was not measured, and the start of a thousand hosts was not repeated.
