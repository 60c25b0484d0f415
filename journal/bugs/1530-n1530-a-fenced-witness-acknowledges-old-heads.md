# N1530: A witness that has fenced an epoch still acknowledges its heads

Found by an independent tester (a model) of the ledger.

## How it showed

A script that speaks the nodes' protocol fenced a real pool node by listing its segments. A second later the node acknowledged a head of the earlier epoch, against rule 6 of the ledger. No wrong answer to a guest is known to have followed.

## Cause

The record log checked only the epoch in which it had admitted the host. A fence ended that admission only if it came with a request about the ledger.

## Fix

`Fences::raise`, through which every fence passes, tells the record log.

## Test

`LoggedRecord.IsRefusedAfterAFenceThatAnyRequestHasRaised` fails without the fix. The script now passes.

## Cost

One lock for each new epoch.
