#include "host/pager/working_set_meter.h"

#include <algorithm>
#include <bit>
#include <random>

#include "host/pager/tuning.h"

namespace tierswap {

// A guest's memory has structure at powers of two, so the pieces are not evenly spaced.
WorkingSetMeter::WorkingSetMeter(uint32_t pages) : curve_(pages, tuning::kWeightOfEarlierWindows) {
  const uint32_t length =
      std::min(std::bit_floor(pages / tuning::kPagesPerSampledPage / tuning::kWorkingSetPieces),
               tuning::kMaxWorkingSetPiecePages);
  if (length == 0) return;
  const uint32_t places = pages / length;
  std::minstd_rand random(pages);
  for (uint32_t part = 0; part < tuning::kWorkingSetPieces; ++part) {
    const uint64_t place = uint64_t{part} * places / tuning::kWorkingSetPieces +
                           random() % (places / tuning::kWorkingSetPieces);
    pieces_.push_back({static_cast<PageNo>(place * length), length});
  }
  is_touched_.resize(size_t{tuning::kWorkingSetPieces} * length);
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
  if (!has_seen_a_touch_ || TouchCurve::kAges.at(step) < tuning::kMinWorkingSetWindow) return;
  needed_pages_ = curve_.frames_for(tuning::kWorkingSetStall, tuning::kWorkingSetReadTime)
                      .transform([](double frames) { return static_cast<uint32_t>(frames); });
}

}  // namespace tierswap
