# N3853: A promotion after a recovery seals a page for no guest

Found by an independent tester (a model).

## How it showed

A host with a slow drive recovered, and another VM changed a page. A paged guest then only read, and was stopped for a lost page, although all of its pages had been in the pool.

## Cause

A record carries its guest's mark, of which the shard had two: that of the accepted guest, and that of the last commit. After a recovery the second is zero until the guest's acceptance is durable. A promotion within that time sealed the page with it, and gave up the pool copy. The cleaner did the same when it rebuilt a damaged record from DRAM.

## Fix

Every record is sealed with the mark that reads check.

## Test

`WrongDisk.APageThatIsPromotedAsItsGuestIsAcceptedStaysItsOwn`.

## Cost

None.
