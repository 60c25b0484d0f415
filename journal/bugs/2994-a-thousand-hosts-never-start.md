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
The cost is that a handshake which a partition has caught keeps new calls from that member for up to 10 s, even if the partition heals sooner. They use the other members meanwhile, if there are any. That follows from the code, and was not reproduced.
The tests are `KeptHttpsConnection.OutlastsACallThatIsAnsweredTooLate` and `IsOpenedOnlyOnceWhileTheServerIsLate`. A start after a power cut asks more of etcd, and [is still too slow](2995-a-thousand-hosts-after-a-power-cut.md).
