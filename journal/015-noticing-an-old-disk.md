# Noticing an old disk, when the registry may be out of reach

## The problem

A node must know at each start whether its disk is the one that it last acknowledged from. The witness, in the runtime
folder, is exact but goes with a reboot. The record in etcd survives a reboot but lags. A plain restart must not wait for etcd.

Those wishes leave a gap. A node takes a new incarnation, commits it, and dies before it has told etcd. The commit has
moved the witness, so the next start is vouched for and serves, perhaps cut off from etcd. On a first start etcd's mark
is then still zero. After a reboot with an empty disk the node would find nothing amiss, and answer with zeros.

## Options (on paper; only the last was built)

| Option | Trouble |
|---|---|
| Call a disk old if it lacks the last incarnation *issued* | A crash between the issue and the commit condemns a good disk, and every local page on it |
| Let the witness follow only once etcd has confirmed | Sound, but the journal needs a third phase, and the witness a rule for a disk that is ahead of it |
| Always wait for etcd | A host that crashes while cut off could not serve its own local pages |
| **Put the evidence in the swap that issues the incarnation** | A first start that dies at just that point later thinks that it lost a disk which held nothing |

So the swap that issues an incarnation also raises the record's mark to the furthest that the disk, the witness or the record
shows, and for a blank disk to just above blank. What can then still go unseen is a reboot together with a rollback to
after etcd's mark, which is the window that we state anyway. `ALossIsNoticedThoughTheNodeNeverGotToConfirm` forces the gap.

## Wrong guesses

We first raised the mark to the *new* incarnation whenever a disk was found old. But if someone had only mounted the wrong
disk, and put the right one back after a crash, the right one would be condemned too.

A swap whose answer is lost may have been made. On its next try a blank node would read its own precaution, and conclude that
it had lost data. Judging only the first read cured that, and would have missed a duplicate that served between two
tries. The node now remembers the one mark that it made up, and discounts only that.
