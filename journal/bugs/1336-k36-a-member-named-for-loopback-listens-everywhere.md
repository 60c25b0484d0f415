# K36: A member named `localhost.` listens on every address

Found by a reviewer (a model), from reading.

## How it showed

It was only read, as N788.

## Cause

Only the exact name `localhost` meant loopback.

## Fix

The usual names of loopback count, in any case and with a final dot, as does any name under `.localhost`.

## Test

`EtcdListenAddress.IsLoopbackForEveryNameOfLoopback` fails without the fix.

## Cost

None.

## What failed

On paper: looking the name up. Debian maps a machine's own name to 127.0.1.1, so nobody else would reach such a member.
