# A manual

## The problem

The documents had 60,000 words. Two thirds of the README listed bugs in private terms, and the promises took 5,600 words, most of them exceptions. What decides adoption was hard to find: huge pages were a subsection of a page on real VMs, and the cost of a lost host drive a bullet under "Not promised".
Six pages opened by saying that their figures were out of date, and one claimed that eight pool nodes carry Kestrel. The Debian packages had 119 dead links.

## Where the text went

| Text | Now | Why |
|---|---|---|
| Steps, limits and formats | The manual, shortened | An operator needs them |
| The pool's calls, the policies, the simulator, the list of promises | A page beside that code | Whoever changes the code sees the page |
| The rules for recovery, and their exceptions | [688](688-recovery-in-release-0-1-0.md), unchanged | The headers already state each invariant, and the protocol is to be replaced |
| Figures of earlier builds | [689](689-figures-before-the-fixes.md) | The manual gives only figures of a release |
| The glossary's 3,600 words | About thirty terms in the architecture | Most of the rest are defined by the one header that uses them |

Moving the pool's and the policies' pages into headers was the first plan. The headers turned out to say most of it already; what they lack is what spans several files, and that has no header.

## Links in the packages

These options were compared on paper.

| Option | Verdict |
|---|---|
| Package the journal and the source's pages too | Over 450 files that no operator needs, and they link on into the source |
| Rewrite or strip outside links while packing | The packaged text differs from the reviewed one, and a stripped "why" points nowhere |
| Packaged pages link only to each other, and name other files as plain paths | Chosen. `make-deb` runs `tools/check-links` on each package before it packs it |

The cost is that a reader of the manual in a browser cannot click through to the journal.
