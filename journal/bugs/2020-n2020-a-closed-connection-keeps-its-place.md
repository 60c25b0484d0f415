# N2020: A closed connection to a swap disk keeps the next one out

Found by an independent tester (a model).

## How it showed

With all 32 connections to a disk open, a client closed one and connected again at once. It was turned away twice in 300 times.

## Cause

A connection counts until its session has ended on the VM's thread. The shard's loop could accept the next one before that.

## Fix

At the limit, a new connection waits for the session of any client that has hung up.

## Test

`NbdExportTest.AtTheLimitAClosedConnectionCanBeReplacedAtOnce` fails without the fix.

## Cost

None.
