# N1506: A connection crawls after a long cut

Found by an independent tester (a model) of the promises. One cause is fixed, and the rest is open.

## How it showed

After a host's link had been down for about 21 s, a read of 4 MiB from the pool took more than the promised 2 s. Two runs of the tester's script on 0.2.0 had 3 and 2 such heals of 16, the slowest of 2.9 s.

## Cause

Where BBR is the default, a node changed to Reno only once a connection was established. Linux then goes on pacing it by its round-trip time, which one packet that has waited for ARP raises to hundreds of milliseconds.
`ss` showed rates down to 87 kbit/s. With bare sockets and one such wait, 200 KB took 1.3 and 1.5 s if Reno was chosen after connecting, and 1 ms or less if before.

## Fix

A socket leaves BBR before it connects or listens.

Three more runs then had 1, 1 and 2 heals of 16 over 2 s, at most 2.7 s. With Reno as the default there were 2 of 16, before and after the fix.
So a second cause remains, and it was not found. All runs were on a busy machine.

## Test

`TlsNetworkTest.LeavesBbrBeforeAConnectionIsEstablished` fails without the fix, on a machine whose default is BBR. The rest has no test, since it shows only now and then, as a time.

## Cost

None known.
