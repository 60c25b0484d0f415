// A host's status as Prometheus metrics. packaging/alerts.yml relies on their names.
#pragma once

#include "daemon/metrics.h"

namespace tierswap {

// With `each_vm`, the metrics include series that are labelled with the VMs' names.
HealthReport health_report(const pb::HostStatus& host, bool each_vm, MetricSet metrics = {});

}  // namespace tierswap
