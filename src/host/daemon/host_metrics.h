// A host's status as Prometheus metrics. packaging/alerts.yml relies on their names.
#pragma once

#include "daemon/metrics.h"
#include "host/daemon/host_control.h"

namespace tierswap {

// With `each_vm`, the metrics include at most 14 series for each VM. They carry its name, which
// changes at a migration, and its domain's name and the start of its UUID, which do not. They are
// private unless the config says `public_vm_metrics`.
Task<HealthReport> health_report(HostControl& control, bool each_vm, MetricSet metrics);

}  // namespace tierswap
