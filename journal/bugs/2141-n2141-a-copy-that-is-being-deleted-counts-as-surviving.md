# N2141: A script counts a copy that is being deleted as surviving

Found by the test suite, after a change had shifted its random stream.

## How it showed

`ThirdRecord.WithoutEtcdASlowThirdNodeIsAwaited` reported a lost page that "had a surviving copy".

## Cause

The page's segment was moving from a slow node to a third one. The script then destroyed the copies of the other two, and the judge counted the slow node's. That one was gone after the node's power loss in the same instant.
So its deletion must have been in flight, and have landed. The disks' contents were printed; the write itself was not traced.

## Fix

The script has the copies counted again after the power loss. The product is unchanged.

## Test

That script.

## Cost

None.
