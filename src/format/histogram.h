// Converts histograms to and from their encoded form.
#pragma once

#include "base/histogram.h"
#include "format/common.pb.h"

namespace tierswap {

inline Histogram decode(const pb::Histogram& encoded) {
  return {.buckets = {encoded.buckets().begin(), encoded.buckets().end()},
          .max = Duration(encoded.max_ns()),
          .sum = Duration(encoded.sum_ns())};
}

inline pb::Histogram encode(const Histogram& histogram) {
  pb::Histogram encoded;
  encoded.mutable_buckets()->insert(histogram.buckets.begin(), histogram.buckets.end());
  encoded.set_max_ns(histogram.max.count());
  encoded.set_sum_ns(histogram.sum.count());
  return encoded;
}

}  // namespace tierswap
