# N2200: etcd breaks off a large answer, and a test fails

Found by CI.

## How it showed

While `UnreadAnswers` set up its sixteen unread answers of 4 MB, one came with status 500. The test did not print its body.

## Cause

A plain etcd 3.4, without tierswap, answered one of the same sixteen requests with 500 and "unexpected EOF" in one of 675 starts. So the fault lies between etcd's JSON gateway and its server. It was not traced further, and that CI met this very error is an inference.

## Fix

The set-up asks once more after exactly that error, and still needs sixteen unread answers. Any other failure counts, and is printed. The product is unchanged.

## Test

`UnreadAnswers.test_they_do_not_outlast_the_revocation`.

A model that did not write the change judged it as strict: the sixteen answers and the bound of 10 s remain.
