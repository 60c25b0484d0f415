# Whether Kestrel fits after losing a pool node

## The problem

For pages that do not compress, `tierswap plan` contradicted itself. It said that every quota would still be backed after the loss of a pool node, and that the pool would hold 43 TiB, which seven nodes cannot.
It assumed that local NVM stays 80% full however full the pool is. The daemons fill it further as the pool fills.

## The answer

**It fits, with almost no margin.** These figures are on paper, with every guest at 1.6x.

| | In the pool | Seven nodes can grant |
|---|---|---|
| Reserved by the quotas | 39 TiB | 39.4 TiB |
| Used, if pages compress 1.3 times | 10 TiB | |
| Used if none compresses, and the hosts fill together. `plan` now gives this | 35 TiB | |
| The same, if they fill one after another | Up to 39 TiB | |

The last row is higher because an early host demotes while the pool is roomy, and takes nothing back until it is 90% full.

## In simulation

A fleet is admitted to the last page on seven nodes, gets an eighth, fills every quota with random pages, and loses a node while it goes on writing. Nothing is refused, and every page has two copies again within 30 s.
That is a unit test now.

We first scaled Kestrel's own sizes down, with overbooking, to hosts of 192 MiB to 1 GiB. Small disks lose more to their journals, so the pool was 98 to 100% full before the loss, where Kestrel's is 78 to 87% full.
Nothing was refused there either, but 4 to 8% of the pool's bytes kept one copy. Hosts do not take pages back while a node is away, because a local page has only one copy too. So a ninth node is the remedy, if Kestrel's pages turn out not to compress.
