# R2: The manual's change of drive drops all presets

**How it showed.** An independent tester (a model) followed "Copying an NVM file to another disk". A guest that was opted out was paged again, and `status` was healthy.

**Cause.** The commands copied only `nvm0`. The presets, the note of a drain and that of the socket folder lie beside it. Likewise, the memory cap lies in the runtime folder.

**Fix.** The commands copy those three before the copy gets its name. The step for a new runtime folder says to copy `memory-cap`.

**Test.** `runbook_test` pastes the manual's lines. The step for the cap has none.

**Cost.** None.
