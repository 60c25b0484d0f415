# G11, U11: A short pause passes for death in `host rm` and `pool rm`

**How it showed.** An independent tester (a model) stopped a host for 6 s during `host rm --force`. The command, which refuses a host that serves a guest, went through after 4 s, and the guest lost its memory. [N2501](2501-n2501-a-command-gives-up-after-one-standstill.md) had left that open.

**Cause.** Both commands gave every node two attempts of 2 s.

**Fix.** The node that is being removed gets `Patience`, as in other commands: 12 s if it is silent, 3 s if it refuses, and the command's own standstills do not count. It gets that once for each silence. Any answer renews it, so a pause that begins in the middle of the command is covered too. The 15 s for reading single copies now begin after the first round, and so are not used up.

Giving every node 12 s in every round would gain nothing: another node's silence only makes the command more careful.

**Test.** `paused_removal_test` stops a host and a pool node for 8 s.

**Cost.** Removing a machine that is silent takes 8 to 10 s longer (paper).
