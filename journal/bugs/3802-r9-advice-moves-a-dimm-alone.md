# R9: `host advise` moves a DIMM without its guest

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

A domain whose name has 60 characters gets a DIMM, and its host is drained. The advice has two moves, which can name different hosts.

`owner_of_dimm()` finds a DIMM's guest by the `.memN@` in its VM's name. A name that would exceed 64 characters ends with a checksum instead.

## A fix to try

Let the host's status say whose DIMM a VM is.

## Test

`dimm_advice_test`, which passes with 59 characters.
