# K86: A quiet VM's swap-outs seem to exceed their bound on single seeds

Found by a developer (a model), when an unrelated change shifted the test's random stream.

## How it showed

Beside deep floods, a quiet VM's median write took up to 2.2 times as long as beside shallow ones, against a bound of 2. The test was then changed to judge the mean of eight seeds.

## Cause

The test's own. It took the median of 21 writes, which meet the cleaner at different stages, so the ratio ranged from 1.06 to 2.21. With 168 writes it lay between 1.26 and 1.41, over four seeds and both sizes.

## Fix

Each run makes 84 writes, and the bound holds for each of the eight seeds.

## Test

`Fairness.ASwapOutDoesNotSlowDownWithWhatNeighboursHaveInFlight`.
