# N2280: Two members with damaged logs both stop

Suspected by a model that read the supervisor's code, and reproduced on processes by a developer (a model). It is new since 0.2.0.

## How it showed

Two of three members had a stray bit behind their logs, and the third was paused for 15 s. When it continued, both stopped within 6 ms. At their next start most members had lost data, so etcd stayed down until an operator's order.

## Cause

A member stops to be mended only if the others keep a quorum. Each had heard that the other runs, and then waited for the third.

## Fix

A member first notes that it may stop, and only then asks who stays. It does not count one that has such a note. If both stay, each asks again after a random pause.

## Test

`Scrub.test_two_members_with_damaged_logs_stop_in_turn` fails without the fix.

## Cost

One more request to each member before a stop. Two that collide are mended one or two checks later, each up to 90 s apart. A member with a damaged database still stops at once.

## What failed

On paper, asking a second time, or a delay by the member's number. Both only narrow the race.
