# N1900: A test blames a copy for earlier evictions

Found by CI, where it refused a good commit.

## How it showed

`StoppedGuestTest.test_each_way_of_copying_it_leaves_its_resident_pages` counted 1,732 evicted pages, against a bound of 1,209.

## Cause

The test's own. It noted the resident pages as soon as the guest was filled, while evictions that the filling had started still waited for room. With no copy at all, between 260 and 1,594 pages left in the next two seconds (32 runs on processes, half of them on 0.2.0).

## Fix

The test restarts the daemon before it looks, which ends those evictions. A copy then evicted at most 1,072 pages less the vacant frames, which is its window and the least headroom (16 runs). The bounds are unchanged, and the test now also bounds the pages that the copies leave behind.

## What failed

On paper: waiting until no page has left for a while. Evictions that wait for room pause for as long as the machine is busy.
