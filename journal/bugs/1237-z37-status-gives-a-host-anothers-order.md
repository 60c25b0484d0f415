# Z37: `status` lists a host under another host's order

Found by an independent tester (a model) of recovery.

## How it showed

etcd was restored while two hosts were off, and one had lost its disk. host/1 needed `trust-disk 1`, but was listed under `discard-pages 0`. Its own order appeared only in `--json`.

## Cause

`status` grouped problems by code, and printed the advice of the first. Five other codes have advice that differs by node or VM too.

## Fix

The heading is repeated whenever the next node's advice differs. If nodes that do not fit the screen have other advice, the last line says that `--json` has it.

## Test

`recovery.advice_test.TwoWaitingHosts` fails without the fix. The tester's script passes.

## Cost

Up to two more lines for each code.

## What failed

On paper: grouping by code and advice. Each of 400 waiting hosts would have been a group, and `status` must fit one screen.
