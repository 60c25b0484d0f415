# S1: A line that never ends takes a daemon's memory

Found by the outside review.

## How it showed

A caller without a key sent the metrics port a chunked request whose first line never ended. Each daemon kept all 512 MiB of it.

## Cause

Beast limits a header and a body, but not the heading of a chunk, and the buffer had no limit.

## Fix

The buffer holds at most 16 KiB. The same mistake was in the HTTPS client, and where the authorizing proxy reads etcd's answers; those hold at most 128 KiB. The API's server and the proxy's requests were bounded already.

## Test

`stranger_test.MetricsPort`. Without the fix the daemon grew by 520 MiB. The review's script `metrics_port_memory` no longer sees the bug.

## Cost

None.

## What failed

Nothing.

## Attack

Read: every listener and HTTP parser. One more hole was shown, and mended. An etcd member's port took any number of callers that never finished a handshake, each with its buffers and a descriptor for 10 s. It now ends the oldest beyond 512, as the other daemons do. `stranger_test.EtcdPort` fails without that.

Read, not shown: that port set no limit on the connections of a caller that has a key, which [N710](710-n710-any-key-fills-or-floods-etcd.md) has since mended. Sixteen slow callers can keep a metrics port busy.
