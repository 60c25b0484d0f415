# Why a page that has just reached the pool is still lost with its host's disk

**Reversed by [533](bugs/533-l13-pages-shown-in-the-pool-are-lost.md):** the moment could last for any time, and is now closed.

## The problem

A demotion uploads a segment, switches its pages to it, and then publishes a catalog that lists them. Between the upload and that catalog, normally a few milliseconds, two pool nodes have the page.
Yet a host that loses its disk then does not get it back, because nothing in the pool says that the record is current. We looked for a way to close that moment.

## Options, all on paper

| Option | Result |
|---|---|
| A recovery trusts any segment that is newer than the last catalog | Wrong. The page may have been overwritten locally during the upload, and that was acknowledged without the pool. The recovery would serve the older contents |
| The upload carries its part of the catalog, in the same commit of the same two nodes | Right only if the page counts as listed from the start of the upload. See below |
| Publish the catalog before the switch | The moment stays, between the upload and the catalog. Only `status` would no longer show such a page in the pool. The overwrites wait as in the second option |

## Why the second is not kept

A host that gets no answer to an upload cannot know whether it arrived. So it could not overwrite or free any page of that upload until it reached the pool again, although those pages are still on its own disk.
When a partition begins, that would be up to 32 MiB of pages for each host, and their swap-outs would be refused. The promises allow that only for pages that do live in the pool.
Every overwrite of a page that is being demoted would also wait for a catalog, where today it just cancels that page's move.

The gain is small beside that. A host that loses its disk loses all of its local pages, 128 GiB for Kestrel, and this would save the few MiB that were leaving. Their guests must be restarted either way.

So there is a choice between this moment and refusing writes to local pages, and no protocol avoids both: an unanswered upload looks the same to the host whether or not it arrived. We keep the moment.
