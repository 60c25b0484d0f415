"""Programs that measure one thing on real processes, for the tables of the manual and the journal. They judge nothing."""
