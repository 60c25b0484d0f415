# H6: Slow pool reads block other VMs' writes

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

The pool's drives take 150 ms a read, and thirty swap disks read from them. Other VMs' writes waited up to 38 s.

Reads share a host's connection to each pool node with its records, permits and grants. It takes 4,096 open calls, and nothing bounds the reads below that.

## A fix to try

Bound the reads, and queue the rest on the host.

## Test

`tests/limits/slow_pool.py` delays each read call of the pool by 150 ms, and a write then waited 13 s. It passes with one reader. A first attempt with `nvm_read_us` did not show the bug, probably since that adds latency without limiting how many reads overlap.
