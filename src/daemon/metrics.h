// Builds one scrape's metrics in Prometheus's text format. Every name gets the prefix "tierswap_".
// Each daemon lists its own metrics.
#pragma once

#include <prometheus/metric_family.h>

#include <map>

#include "daemon/metrics_server.h"
#include "format/status.pb.h"

namespace tierswap {

class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Adds a counter if the name ends in "_total", and otherwise a gauge.
  void number(const std::string& name, const char* help, const Labels& labels, auto value) {
    using enum prometheus::MetricType;
    auto& metric = add(name, help, name.ends_with("_total") ? Counter : Gauge, labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  // Adds a histogram of latencies, in seconds.
  void histogram(const std::string& name, const char* help, const Labels& labels,
                 const pb::Histogram& encoded);

  // Adds a gauge for one of the process's event loops; see LinuxLoop::longest_turn().
  void loop_turn(const std::string& loop, Duration longest) {
    number("loop_longest_turn_seconds",
           "The longest that the event loop kept new requests waiting, in the last 1 to 2 minutes.",
           {{"loop", loop}}, seconds(longest));
  }

  void io_thread_turn();  // The same, for the slowest of the process's I/O threads.

  // Adds the gauges "build_info" and "serving", which is 1 if `problem` is empty, and renders the
  // set.
  HealthReport report(std::string problem);
  std::string text() const;  // Renders it without them.

 private:
  prometheus::ClientMetric& add(const std::string& name, const char* help,
                                prometheus::MetricType type, const Labels& labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace tierswap
