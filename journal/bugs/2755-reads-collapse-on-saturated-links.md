# 2755. Reads collapse on saturated links

**Open.** It was seen once, and has no test. No page was wrong or lost.

## What happened

In one of three like runs of 400 hosts on separate machines ([2753](../2753-four-hundred-hosts-on-eight-nodes.md)), reads began to slow down when repair started, 10 s after a node was lost. Ten seconds later under a fifth of the load was done in time, and reads took up to 5.1 s.
That lasted for the remaining 25 s, although most of the repair ended and the lost node started again.

| | A run that succeeded | This one |
|---|---|---|
| Reads sent a second, for 500 wanted, over the whole run | 510 | 794 |
| Reads open on a host | 23 | 484 |
| The nodes' tunnels | 93 to 96% busy | 90 to 97% |
| Bytes that a node received | 151 to 160 MB/s | 88 to 118 MB/s |

## The suspected cause

Two nodes lost 10 to 26% of their time to the hypervisor just before, which may have begun it. But it went on after that had passed. Hosts sent about two requests for each read in that time, and on these links a request costs about as much whether or not it finds the page.

A read should add no load when all nodes are slow ([458](../458-reads-from-an-overloaded-pool.md)). That rule compares backlogs, and asks no other node while two holders are at work. After a loss, a quarter of the segments have one known holder, so a late read may go on to nodes that have less backlog and no copy. This has not been confirmed.

To confirm it, count the reads that are answered with "not found", in a simulated pool whose links are limited by messages, with one node lost.
