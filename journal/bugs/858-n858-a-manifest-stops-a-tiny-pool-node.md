# N858: A large manifest stops a tiny pool node that is full

Found by a developer, while [N817](817-n817-records-outgrow-their-limits.md) was being fixed. It is mended with [the ledger](../481-a-witness-decides-nothing.md): a manifest leaves half of the free room.

## How it showed

A simulated pool node was filled with segments, and a host's key then sent it one manifest. The smallest disk that a config allows has 4 MiB.

| Disk | A manifest of 64 KiB | One of 250 KiB |
|---|---|---|
| 2 MiB | Stops | Stops |
| 4 or 8 MiB | Runs | Stops |
| 12 MiB | Runs | Runs |
| 16, 64 or 256 MiB | Not tried | Runs |

The node says "the journal has no room left; give it more NVM". In two of those four cases it stopped again after a restart. Every node gets the same manifest, so a whole pool of such nodes could stop.
An honest host adds one machine or VM at a time. Large manifests of many hosts at once were not tried, and may stop a larger node.

## Cause

A manifest is limited to 256 KiB, but is not charged to its host, and nothing checks that the journal has room for it. It comes out of the node's reserve, which shrinks with the disk.

## Fix

None.

## Test

`LargeManifest.NorATinyOne` is expected to fail. `LargeManifest.StopsNoFullNode` passes with 32 MiB.

## Cost

None.

## What failed

On paper: ignoring a manifest for which there is no room. A host waits until the pool has its manifest, so a full pool could keep an honest host from starting, and so from freeing anything.
The likely fix reserves the room when a host is granted space. That changes every node's capacity, and there was no time left to test it.

## Attack

There is no fix to attack.
