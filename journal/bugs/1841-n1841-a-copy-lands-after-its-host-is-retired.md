# N1841: A copy lands after its host is retired

Found by a developer who read the pool's assertions. It was never seen to happen.

## Cause

A node checks that a copy's host is not retired, and may then read its own damaged copy before it adds the new one. If the host is retired during that read, the copy stays for good, or trips the assertion in `Grants::forget`.

## Fix

The node checks again just before it adds the copy.

## Test

None yet.

## Cost

None.
