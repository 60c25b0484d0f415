# R7: One Prometheus for two clusters pages for a healthy host

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

A Prometheus scrapes a cluster and a standalone host. `TierswapPoolUnreachable` fires for that host, which has no pool. Once the cluster has revoked a key, so does `TierswapRevocationMissed`.

Both rules of `packaging/alerts.yml` compare a node with a `scalar()` of everything that is scraped.

## A fix to try

Aggregate and match by a label that names the cluster. The nodes could export it themselves, so that the operator need set none.

## Test

`shared_prometheus_test` gives two clusters' real metrics to `promtool test rules`. Both tests pass with one cluster.
