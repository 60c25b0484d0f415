#include "host/pager/working_set_meter.h"

#include <algorithm>
#include <bit>
#include <random>

namespace tierswap {
namespace {

// Each sampled page that is in use costs the guest a minor fault an hour. The sample is at most a
// sixteenth of its memory, and at most 256 MiB. With so many pieces, its error is about 4% of the
// RAM.
constexpr uint32_t kPieces = 128;
constexpr uint32_t kPagesPerSampledPage = 16;
constexpr uint32_t kLargestPiece = 512;
// The estimate is for half of the usual stall target, on flash.
constexpr double kWorkingSetStall = 0.005;
constexpr Duration kWorkingSetReadTime = 80us;
constexpr Duration kShortestWindow = 1min;
constexpr double kWeightOfEarlierWindows = 0.5;

}  // namespace

// A guest's memory has structure at powers of two, so the pieces are not evenly spaced.
WorkingSetMeter::WorkingSetMeter(uint32_t pages) : curve_(pages, kWeightOfEarlierWindows) {
  const uint32_t length =
      std::min(std::bit_floor(pages / kPagesPerSampledPage / kPieces), kLargestPiece);
  if (length == 0) return;
  const uint32_t places = pages / length;
  std::minstd_rand random(pages);
  for (uint32_t part = 0; part < kPieces; ++part) {
    const uint64_t place = uint64_t{part} * places / kPieces + random() % (places / kPieces);
    pieces_.push_back({static_cast<PageNo>(place * length), length});
  }
  is_touched_.resize(size_t{kPieces} * length);
}

void WorkingSetMeter::on_scan(PageRange pages, const std::vector<bool>& touched) {
  for (auto piece = std::ranges::upper_bound(pieces_, pages.first, {}, &PageRange::end);
       piece != pieces_.end() && piece->first < pages.end(); ++piece) {
    const size_t first_bit = (piece - pieces_.begin()) * piece->count;
    const PageNo end = std::min(piece->end(), pages.end());
    for (PageNo page = std::max(piece->first, pages.first); page < end; ++page) {
      if (!touched[page - pages.first]) continue;
      is_touched_[first_bit + page - piece->first] = true;
      has_seen_a_touch_ = true;
    }
  }
}

void WorkingSetMeter::begin_window() {
  is_touched_.assign(is_touched_.size(), false);
  idle_pages_ = curve_.pages();
}

// Where the guest's page table cannot be read, no page ever seems touched.
void WorkingSetMeter::end_step(size_t step) {
  const double idle = static_cast<double>(std::ranges::count(is_touched_, false)) * curve_.pages() /
                      static_cast<double>(is_touched_.size());
  curve_.add(step, std::exchange(idle_pages_, idle), idle);
  if (!has_seen_a_touch_ || TouchCurve::kAges.at(step) < kShortestWindow) return;
  needed_pages_ =
      curve_.frames_for(kWorkingSetStall, kWorkingSetReadTime).transform([](double frames) {
        return static_cast<uint32_t>(frames);
      });
}

}  // namespace tierswap
