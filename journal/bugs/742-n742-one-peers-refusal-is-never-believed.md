# N742: One peer refuses a pool node for good

Found by the simulator's random seeds.

## How it showed

In about one of 300 seeds, once the simulator ran second daemons of pool nodes beside restores of etcd. Nodes that had lost their disks never caught up.

## Cause

A restored etcd can issue the higher incarnation to the daemon that is stopped later. A peer that has heard that one refuses the daemon that stays. But a node believes a peer that had accepted it before only if a second peer agrees,
since one stolen key must not make it give up its catalogs ([W7](507-w7-a-replaced-pool-daemon-still-takes-catalogs.md)). If no second peer had heard the other daemon, the two never spoke again.

## Fix

A node signs each of its incarnations, and sends that *greeting* with its first messages to each peer. The peer journals it, and shows it to an earlier incarnation that it refuses.
A node believes a single refusal that carries its own signature. A liar cannot make one up, and can use a real one only once, since the node then takes a higher incarnation.

An earlier, partial fix stays for refusals without a proof: a node that is still catching up believes a single peer after 12 s. It has no guarantee to give up.

## Test

`LoneRefusal.DoesNotPartTwoNodesForGood` and `NorDoesItAfterThePeerHasRebooted` fail without the proof, and `DoesNotKeepANodeFromCatchingUp` without the 12 s.
`IsNotBelievedWithAProofThatAnotherKeyHasSigned` guards against a forgery.

## Cost

The protocol and a pool node's journal have a new field each. A node signs once for each incarnation, and keeps one signature for each peer. Messages carry it only until the peer has answered.
A peer that lies can make a node that is catching up begin again, every 12 s. It could keep that node waiting before, by not answering.

## What failed

On paper: taking a higher incarnation without catching up. A daemon that really was replaced could then pass for whole.

## Attack

Of the 12 s, read: a node that has only rebooted is not catching up, so one peer still cannot make it give up its guarantee, and the 12 s begin anew with each incarnation. Run: 400 seeds with `--mixed` showed no stale or lost page.

Of the signed incarnation, read: a peer has the greeting from the first request or answer in which it hears that incarnation, and a proof only ever makes a node catch up. No way to a stale page was found.
Run, in the simulator only: the two tests fail with the proof ignored. 500 seeds with `--mixed` showed no stale or lost page; in two a host's daemon stopped without cause, which was not traced.

One seed of an earlier build showed this bug without any second daemon: a node's disk and etcd went back together, and it took again a number that one peer had heard.
That seed heals, with the same faults up to the refusal, once a lone refusal is believed. `LoneRefusalAfterARollback.DoesNotPartTwoNodesForGood` plays its story, and fails at 8 of its 40 timings with the proof ignored.
