#include "host/pager/swap_out_hold.h"

#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

Task<> SwapOutHold::run(std::function<uint32_t()> frames_owed) {
  adopted_pages_ = frames_.held();
  for (is_on_ &= adopted_pages_ > 0; is_on_;) {
    co_await loop_.sleep(tuning::kWrongDiskPollInterval);
    is_on_ = cache_.may_be_on_wrong_disk() && !must_shrink(frames_owed());
  }
  if (frames_.has_overdraft() && frames_.vacant() <= 0) frames_.allow_overdraft(0);
}

// Frames that only another guest wants can wait. Those that the machine lacks cannot.
bool SwapOutHold::must_shrink(uint32_t frames_owed) {
  return frames_.held() > frames_.limit() + tuning::kMaxHeldExcessFrames ||
         (frames_owed > 0 && budget_.status(/*stall_target=*/0).owed_bytes() > 0);
}

std::vector<PageNo> SwapOutHold::choose_victims() {
  const std::pair now(frames_.held(), frames_.arrivals());
  if (std::exchange(at_last_choice_, now) != now) stuck_since_ = loop_.now();
  const uint32_t own_pages = frames_.held() - std::min(frames_.held(), adopted_pages_);
  const bool has_too_few = own_pages < tuning::kMinResidentPages;
  if (!has_too_few && loop_.now() < stuck_since_ + tuning::kHeldEvictionPatience)
    return frames_.choose_victims(tuning::kHeldBatchPages);
  if (!must_shrink(0)) {
    rare_path<"pager: a guest gets more frames, since its host may be on the wrong disk">();
    frames_.allow_overdraft(tuning::kHeldBatchPages - (has_too_few ? own_pages : 0));
  }
  return {};
}

void SwapOutHold::keep(PageNo page) {
  if (!is_on_) return frames_.keep(page);
  frames_.huge_ranges().on_split(page);
  frames_.spare(page);
}

}  // namespace tierswap
