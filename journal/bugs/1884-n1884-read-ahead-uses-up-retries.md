# N1884: Failed read-ahead makes a later read an error at once

Found by the campaign's scene `failing-reads-are-tried`. The fix for [N1514](1514-n1514-damaged-pages-fail-slowly.md) caused it, and no release had it.

## How it showed

A drive failed every read, and a client read every 32nd page. Three reads were errors after 2.1 s, and the fourth after 2 ms.

## Cause

The stride had made the swap disk read that page ahead. `PageReader` kept the 2 s for which that had failed, and charged them to the client's read. So a fault of milliseconds could be an error if an earlier one had ended within the last 10 s.

## Fix

The attempts of read-ahead are not kept.

## Test

`failed_read_ahead_test` fails without the fix.

## Cost

None: such a read takes its 2 s, as in 0.2.0.
