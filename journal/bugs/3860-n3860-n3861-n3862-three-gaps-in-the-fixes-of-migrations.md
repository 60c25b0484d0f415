# N3860, N3861, N3862: Three gaps in the fixes of migrations

Found by an independent tester (a model), who attacked the fixes of G2, N2244 and G4. No release had the first two. All are fixed.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| N3860 | A guest that `tierswap run` had always paged, with `-cpu host`, could not migrate although `--from` named its source | The search for a source leaves out its own host. And of a folder's hosts, one that lacked the VM judged the guest first | A named source on this host counts. Only the host that has the VM judges | `named_source_test` |
| N3861 | With a launcher of 0.4.0, a guest resumed on a swap disk whose copy had missed writes, and 64 pages were old | The daemon went by the new lock, which that launcher closes | The lock counts only once its launcher has accepted it, by giving the file a byte | `earlier_launcher_test` |
| N3862 | `-global driver=migration,property=mode,value=cpr-transfer` passed, and `migrate` then crashed QEMU 11.1 | The launcher knew only the short spelling | It knows both, and the monitor refuses a channel of the type `cpr` | `PagingChoice.WhatOnlyStockQemuCanStartIsLeftToIt` |

A tester suspected that a `[global]` section of `-readconfig` gets past the launcher too. It does not: `PagingChoice.AlsoIfAFileSetsTheModeOfMigration` passed without any change.

**Cost.** None.

**A source of 0.4.0.** That daemon does not say whether its guest is paged, so the first fix still refused it, which blocked an upgrade by migration. Its record is no proof, since it also hands over that of a stock QEMU whose launcher got a VM: that was G2. But it names hot pages only if a pager has the guest. So the target asks for one hot page, and takes any bitmap for a yes. `SourceOfTheFourthRelease` in `named_source_test` has both sides. It costs the source one more pass over the guest's page states.

**What is left.** A guest that a daemon of 0.4.0 has unpaged, or that has 1 TiB or more, gets no bitmap. It arrives unpaged, or `tierswap run` refuses it until `-cpu` has `,-vmx` or `,-svm`.
