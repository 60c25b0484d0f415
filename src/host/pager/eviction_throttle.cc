#include "host/pager/eviction_throttle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tierswap {
namespace {

uint32_t max_spare_at(uint32_t resident_limit) {
  return std::clamp(resident_limit / 4, 2U, tuning::kMaxSpareFrames);
}

}  // namespace

void Headroom::on_frame_taken(Time when, Duration swap_out, uint64_t first_touches) {
  const Time now = std::max(when, last_);
  const double quiet = seconds(now - std::exchange(last_, now));
  const Duration burst_time =
      std::clamp(2 * swap_out, tuning::kMinFaultBurstTime, tuning::kMaxFaultBurstTime);
  is_slow_ = swap_out >= tuning::kSlowSwapOutTime;
  burst_ = burst_ * std::exp(-quiet / seconds(burst_time)) + 1;
  peak_ = std::max(burst_, peak_ * std::exp(-quiet / seconds(tuning::kFaultBurstDecayTime)));
  growth_ = growth_ * std::exp(-quiet / seconds(tuning::kGrowthRateTime)) +
            static_cast<double>(first_touches - std::exchange(first_touches_, first_touches));
}

uint32_t Headroom::low(uint32_t max_frames) const {
  const uint32_t early = max_frames * 7 / 8;
  const uint32_t for_bursts = std::min(tuning::kMinHeadroomFrames + static_cast<uint32_t>(peak_),
                                       (is_slow_ ? early : max_frames / 2) + 1);
  const double for_growth =
      growth_ * seconds(tuning::kGrowthHeadroomTime) / seconds(tuning::kGrowthRateTime);
  const uint64_t for_its_size = std::max(tuning::kMinGrowthHeadroomLimit,
                                         first_touches_ / tuning::kFirstTouchesPerGrowthFrame);
  return std::max<uint32_t>(
      for_bursts, std::min<uint64_t>({static_cast<uint64_t>(for_growth), for_its_size, early}));
}

uint32_t Headroom::high(uint32_t max_frames) const {
  const uint32_t start = low(max_frames);
  return std::min(start + std::max(tuning::kMinEvictionBatchPages, start / 4), max_frames);
}

void EvictionThrottle::on_victims_chosen(uint32_t pages) {
  victims_ += pages;
  window_.on_begun(pages);
}

void EvictionThrottle::on_swap_out(Duration took) {
  typical_swap_out_ += (std::min(took, tuning::kMaxSwapOutSample) - typical_swap_out_) / 4;
}

void EvictionThrottle::on_eviction_ended() {
  --victims_;
  window_.on_ended(1);
}

uint64_t EvictionThrottle::min_quota(uint32_t pages, uint32_t resident_limit) {
  if (resident_limit >= pages) return 0;
  return pages - resident_limit +
         std::min(max_spare_at(resident_limit), tuning::kMinQuotaSlackPages);
}

// A frame that is vacant or streams is one more page stored, so a tight quota limits them.
int64_t EvictionThrottle::quota_slack() const {
  const int64_t quota = space_.spec().quota_bytes() / kPageSize;
  return quota >= frames_.pages() ? INT64_MAX : quota + frames_.limit() - frames_.pages();
}

uint32_t EvictionThrottle::max_spare() const {
  return std::clamp<int64_t>(quota_slack() - frames_.window(), 0, max_spare_at(frames_.limit()));
}

// The headroom may take an eighth of the limit too, so a copy costs a guest a quarter of its
// resident pages at most. But a tiny guest must still have a frame for each batch.
uint32_t EvictionThrottle::max_stream_window() const {
  const uint32_t limit = frames_.limit();
  const uint32_t most =
      std::clamp(tuning::kLiveStreamBatches + 1, max_spare_at(limit / 2), max_spare_at(limit));
  return std::clamp<int64_t>(quota_slack() / 2, 0, most);
}

int64_t EvictionThrottle::low_watermark() const {
  if (frames_.limit() >= frames_.pages()) return 0;  // Everything fits.
  // The margin lets the loop's timer start the evictions of a guest that faults slowly.
  const uint32_t low = headroom_.low(max_spare() / 2);
  return int64_t{low} - std::min(low / 2, tuning::kMinHeadroomFrames / 2) - victims_;
}

uint32_t EvictionThrottle::victims_wanted(bool stalled) const {
  if (frames_.limit() >= frames_.pages()) return 0;
  const int64_t most = max_spare();
  const int64_t spare = frames_.vacant() + victims_;
  const int64_t awaited = std::min<int64_t>(awaited_, most / 2);
  // Under overload more victims would only wait longer for room.
  const uint32_t share =
      backpressure_.is_overloaded() ? std::min(window_.share(), batch()) : window_.share();
  if (victims_ >= share + (stalled ? 2 * batch() : 0)) return 0;
  // So the writes overlap all of a migration, and not only its end.
  if (frames_.is_shedding_cold() && frames_.cold_pages() >= batch() &&
      spare + batch() <= frames_.expected_hot() && victims_ + batch() <= most)
    return batch();
  if (!stalled && spare - awaited >= headroom_.low(most / 2)) return 0;
  const int64_t goal = stalled ? most : headroom_.high(most / 2) + awaited;
  // A guest in a storm has so much headroom that it need not wait for a longer batch.
  const uint32_t longest = std::min({headroom_.low(most / 2) / 4, share - std::min(share, victims_),
                                     tuning::kMaxStormBatchPages});
  return std::clamp<int64_t>(std::min(goal - spare, most - victims_), 0,
                             std::max(batch(), longest));
}

Duration EvictionThrottle::stall_timeout() const {
  return backpressure_.is_out_of_space() ? tuning::kEvictionStallTimeWhenFull
                                         : tuning::kEvictionStallTime + 2 * typical_swap_out();
}

}  // namespace tierswap
