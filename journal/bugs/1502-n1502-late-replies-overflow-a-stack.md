# N1502: Late replies of a pool node overflow a host's stack

Found by an independent tester (a model) of the promises.

## How it showed

With 1% of the packets to one pool node lost, and a paged guest that faulted on pool pages, the host's daemon died of SIGSEGV within 11 s, in three runs of three. No page was lost.

## Cause

A fault's direct call gives up after 3 ms, and leaves its reply for the next call on that connection to pass over. Each such reply nested one more `receive()`, of 16 KiB, on a fiber with 256 KiB. A lost packet holds many back, and then delivers them together.

## Fix

A connection counts the replies that it owes. With more than three it is closed, and a call passes over no more than are owed. So a node that invents replies cannot deepen the stack either.

## Test

`LateReplies.ABurstOfThemTakesLittleStack` nests 68 calls without the fix. The tester's script passes.

## Cost

A new TLS connection after four late replies on one. Faults go through the loop meanwhile.
