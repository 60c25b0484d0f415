#include "daemon/metrics.h"

#include <prometheus/text_serializer.h>

#include <limits>

#include "base/versions.h"
#include "daemon/tuning.h"
#include "format/histogram.h"
#include "io/linux/io_threads.h"

namespace tierswap {

void MetricSet::histogram(const std::string& name, const char* help, const Labels& labels,
                          const pb::Histogram& encoded) {
  const Histogram times = decode(encoded);
  auto& histogram = add(name, help, prometheus::MetricType::Histogram, labels).histogram;
  histogram.sample_count = times.count();
  histogram.sample_sum = seconds(times.sum);
  for (const Duration bound : tuning::kLatencyBucketBounds)
    histogram.bucket.push_back({times.count_within(bound), seconds(bound)});
  histogram.bucket.push_back({times.count(), std::numeric_limits<double>::infinity()});
}

void MetricSet::io_thread_turn() {
  number("io_thread_longest_turn_seconds",
         "The longest that an I/O thread kept bulk traffic waiting, in the last 1 to 2 minutes.",
         {}, seconds(IoThreads::longest_turn()));
}

HealthReport MetricSet::report(std::string problem) {
  number("build_info", "Always 1. Its label is the release that the node runs.",
         {{"version", kRelease}}, 1);
  number("serving", "1 once the node has recovered and caught up.", {}, problem.empty());
  return {std::move(problem), text()};
}

std::string MetricSet::text() const {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : families_) families.push_back(family);
  return prometheus::TextSerializer().Serialize(families);
}

prometheus::ClientMetric& MetricSet::add(const std::string& name, const char* help,
                                         prometheus::MetricType type, const Labels& labels) {
  auto& family =
      families_.try_emplace(name, prometheus::MetricFamily{"tierswap_" + name, help, type, {}})
          .first->second;
  family.metric.emplace_back().label = labels;
  return family.metric.back();
}

}  // namespace tierswap
