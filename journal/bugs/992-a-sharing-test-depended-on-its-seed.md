# 992: A test of sharing depended on its random stream

Found by a developer whose change had shifted the stream.

## How it showed

`Sharing.NeitherAScannerNorAHostileGuestTakesAWorkingSet` failed with about one stream in eight. A guest with a working set of 700 pages held 968, and the test demanded under 850.

## Cause

The test was wrong, in two ways.

One simulated guest in five ignores the requests to unmap its pages, by a random draw. The host then cannot tell which pages it uses ([261](../261-learning-of-accesses.md)), and evicts some of those.
It sees the harm, and so rightly leaves that guest more frames: about 930. Such a guest also stalled for up to 1.1% of a period of 5 s, against 0.25% for one that unmaps.

The test also judged the holding at a single moment. After one slow miss a lender is protected for some seconds, and even one that unmaps then held up to 924 pages.

## Fix

The test says that its guest unmaps. It demands under 800 pages in the mean of 60 s, in place of under 850 at one moment. Its other demands are unchanged.

## Test

It passed with each of 60 streams, and the highest mean was 780. So did the new `Sharing.NorThatOfAGuestWhoseAccessesCannotBeTracked`, which shows that the other kind of guest keeps its working set too.

## Cost

The test takes three times as long.

## What failed

A mean over 20 s, which reached 848 in one of 200 runs.

## Attack

The product did not change. An independent reviewer ran both tests, and accepted the new one as no less strict.
