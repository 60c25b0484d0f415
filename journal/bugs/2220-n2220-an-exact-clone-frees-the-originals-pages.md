# N2220: An exact clone deletes the pool pages of the original's guests

Suspected from the cost of [Z17's fix](1217-z17-a-rebooted-host-keeps-dead-segments.md), and shown in the simulator by a developer (a model).

## How it showed

A clone with the same hardware id and a current disk started, and changed nothing. A minute later a pool node held none of its 725 KB of a paged guest's pages.

## Cause

That fix takes such a start for a reboot, which has ended the guests. Release 0.2.0 spares their segments until the first change.

## Fix

That half of the fix is undone, since no evidence tells the two apart. The cost is that an idle host keeps its dead space after every reboot.

## Test

`SparedSegments.SoDoesOneWithTheSameHardwareId` fails without the fix.
