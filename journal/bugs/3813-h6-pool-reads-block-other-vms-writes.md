# H6: Slow pool reads block other VMs' writes

An independent tester (a model) found it.

## How it showed, and why

The pool's drives take 150 ms a read, and thirty swap disks read from them. Other VMs' writes waited up to 38 s.

Reads share a host's connection to each pool node with its records, permits and grants. It takes 4,096 open calls, and the node as many from one host. Nothing bounded the reads below that.

## Fix

A host has at most 1,024 reads open on a connection. The rest wait on the host in order, and leave the line if the other copy answers. A read that is asked for again keeps its place.

Reads that a host has given up stay on the node until its drive gets to them, and a host of 0.4.0 has no bound. So a node also admits a read only while a quarter of its caller's requests stay free.

## Test

`tests/limits/slow_pool.py` delays each read call of the pool by 150 ms, and a write had waited 13 s. It passes now, as does the tester's script. `ReadPlaces` and `AbandonedReads` test the two bounds.

A first attempt with `nvm_read_us` did not show the bug, probably since that adds latency without limiting how many reads overlap. Nor did a simulated host with 98,000 swap-ins of its few thousand pool pages, for a reason that was not found.

## Cost

Reads wait as long as before. One host gets at most 1,024 reads from a node in each round trip.
