# N1591: A restarted guest cannot swap out while the pool is away

Found by an independent tester (a model) of the pager.

## How it showed

A guest had pages in the pool. Two of three pool nodes were killed, the guest exited, and another started on the same VM. That one stood still at its resident limit, beside an empty local NVM. No data was wrong.

## Cause

A VM accepts a new guest only once it has no page of the last one, and its catalog lists none (`Vm::accept_guest`). Freeing a pool page needs the pool. The pager evicts nothing until then.

## Fix

None: **this bug is open.** The guest goes on when the pool is back.

## Test

`next_guest_test` is expected to fail. It also checks that the guest goes on afterwards, and sees no page of the first.

## What failed

On paper: accepting the guest early, and letting it evict only pages that have no pool copy. A VM records one guest, and that record is what lets a recovery from an old disk or catalog tell whose pages it has. Pages of two guests under one record change that rule. That needs the ledger's model and the simulator first, and was not attempted.
