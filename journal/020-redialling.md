# Dial again beside a silent line, and hang up only if that works

## The problem

Pool reads must resume within 2 s of a partition healing. TCP doubles its wait after each lost retransmission, so
the longer the partition, the later it notices the end. But a node that is merely overloaded looks the same from outside, and
400 hosts that all hang up on it and shake hands again would finish it off.

## Options

Time from the heal to the next answer, in the simulator, whose TCP backs off from 0.2 s and gives up past 15 s. One caller, 200 seeds,
each partition 0.5 to 1.5 times the length shown. The first row is the same code with the redial put off for 1,000 s.

| Mean / worst, s | 1 s partition | 4 s | 30 s |
|---|---|---|---|
| Wait for TCP | 0.46 / 1.58 | 1.30 / 3.19 | 2.04 / 10.25 |
| **Dial beside the silent line** | 0.20 / 0.53 | 0.33 / 0.90 | 0.42 / 0.91 |

Hanging up first, then dialling, was rejected on paper. It would heal as fast, but it fails every open call to a node
that is only paused or slow, and each failed put is uploaded again.

A handshake takes a node whose loop is running, and such a node answers the earlier ping first. So a slow node keeps its
connections: in the test, one that is paused for 5 s answers its open call on the first connection.

## What it costs

An idle line carries a ping every 2 s. A caller keeps one attempt to connect open for as long as a node is silent. A single message
that takes over a second to arrive, with nothing else heard, looks like silence; at 4 MiB that is a link below 4 MiB a second.
