# A model of the rules for reuse

## The problem

While space was reused only in whole extents and segments, a name never stood for two contents. [Reuse in place](240-reusing-space-in-place.md) ends that, and its races need a late message, an old disk and a second daemon at once.
Random seeds meet those seldom: one planted bug was caught by seed 138 of one build, and by none of 5,000 in the next.

## The choice

Two small Promela models, one for each tier, since they share no state. [Their README](../lab/spec/README.md) lists the twenty rules. Each holds with all of its rules, and fails without any one.
The code was written first, so the models checked the design and did not guide it.

Our first pool model had a million states with a single refill. It came down to 280,000 once a copy of the disk was forgotten when it could no longer be used, pairs of nodes were not ordered, and there was at most one repair.

## What it found

Nothing in the code. It failed three times, each time because the model was wrong, and one of those showed that a comparison in the code is a rule in its own right.

| The model had | The counterexample |
|---|---|
| Let a catalog from before a move clear the page's new slot | A recovery found the page in its former slot. An overwrite needs a catalog that is made after the move |
| Checked only that a refill names the node's generation | An earlier daemon refilled over its successor, on a node that was not fenced. The generation must also rise |
| Taken a copy of the disk for current as soon as a daemon started on it | A recovery before that daemon served brought back the other disk's page, which is right too. That path is now left out, and so is not covered |
