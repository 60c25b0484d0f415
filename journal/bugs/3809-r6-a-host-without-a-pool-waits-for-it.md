# R6: A host without a pool is said to wait for it

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

While a standalone host's etcd is slow or stopped, a swap disk's write waits. `status` shows WAITING_FOR_POOL, and advises bringing back pool nodes.

`Vm::shortage()` puts every wait for the ledger down to the pool, also where only etcd keeps it. R6's other two false reasons are [fixed](3705-r3-r6-added-nodes-and-false-reasons.md).

## A fix to try

Give that wait a reason of its own, whose advice names etcd.

## Test

`standalone_wait_test`, which passes without the write.
