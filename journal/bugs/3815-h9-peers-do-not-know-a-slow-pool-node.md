# H9: Repair and rebalancing use a slow pool node

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

One pool node takes 0.55 s a write, and hosts avoid it. Repair still sends it a share, behind which all other copies wait, so it took 25 times as long. Its peers also move segments to it, because it is the emptiest.

Only hosts hear that a node is slow. `Copier` orders its targets by a hash and has one window for all, and `Rebalancer` goes by fullness.

## A fix to try

Tell the peers too, and give each target a window of its own.

## Test

`tests/limits/slow_pool.py` counts the bytes that the slow node gains. Its two tests of this pass without the lost node, and without the slow drive.
