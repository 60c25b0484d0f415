#include "host/mover/promoter.h"

#include "base/rare_path.h"

namespace tierswap {

Promoter::Promoter(Loop& loop, SegmentTable& segments, PageWriter& writer, const Journal& journal,
                   uint64_t bytes_per_second, MoverStats& stats)
    : loop_(loop),
      segments_(segments),
      writer_(writer),
      journal_(journal),
      bytes_per_second_(bytes_per_second),
      stats_(stats),
      budget_spent_until_(loop.now()) {}

Task<> Promoter::promote(VmState& vm, PageNo page, PackedPage contents) {
  const PageEntry entry = vm.table.get(page);
  const Time demoted_at = segments_.at(entry.location.segment()).demoted_at;
  const auto wanted = [&] {
    return vm.table.get(page) == entry && !vm.table.is_in_guest(page) &&
           !writer_.has_waiting_writers() && !writer_.is_overloaded();
  };
  // Let the swap-in finish first. It may make the page resident in a guest, which needs no
  // promotion.
  co_await loop_.yield();
  const uint32_t bytes = entry.location.length();
  const bool is_pingpong = demoted_at > loop_.now() - tuning::kPingPongWindow;
  // This may be the wrong disk, and a read must not make the right one old.
  if (journal_.counter().is_unchanged()) co_return;
  if (!wanted() || !writer_.can_change_pool_pages() || (is_pingpong && !has_pingpong_allowance()) ||
      !take_from_budget(bytes))
    co_return;

  const SealedPage sealed{
      .page = page,
      .version = entry.version,
      .record = vm.cipher.seal(page, entry.version, loop_.random(), contents, vm.guest_mark)};
  if (!co_await writer_.store(vm, {&sealed, 1}, loop_.now() + tuning::kPromotionTimeout, wanted)) {
    rare_path<"mover: a promotion is given up">();
    co_return;
  }
  stats_.promoted_bytes += bytes;
  if (is_pingpong) stats_.pingpong_bytes += bytes;
  remember(entry.version);
}

bool Promoter::take_from_budget(uint64_t bytes) {
  if (bytes_per_second_ == 0) return false;
  const Time now = loop_.now();
  const Time spent_until = std::max(budget_spent_until_, now - tuning::kPromotionBurstWindow) +
                           Duration(bytes * Duration(1s).count() / bytes_per_second_);
  if (spent_until > now) return false;
  budget_spent_until_ = spent_until;
  return true;
}

// When more pages are hot than local NVM holds, each promotion only pushes out another such page.
// The pages that then leave again are charged too.
bool Promoter::has_pingpong_allowance() {
  const uint64_t written = journal_.written_bytes() + stats_.demoted_bytes;
  const double unspent = tuning::kMaxPingPongShare * static_cast<double>(written) -
                         static_cast<double>(stats_.pingpong_bytes);
  forfeited_pingpong_bytes_ =
      std::max(forfeited_pingpong_bytes_, unspent - tuning::kMaxPingPongBurstBytes);
  return unspent > forfeited_pingpong_bytes_;
}

void Promoter::remember(Version version) {
  const Time now = loop_.now();
  promoted_at_[version] = now;
  history_.emplace_back(version, now);
  for (; history_.front().second < now - tuning::kPingPongWindow; history_.pop_front()) {
    if (!promoted_recently(history_.front().first)) promoted_at_.erase(history_.front().first);
  }
}

bool Promoter::promoted_recently(Version version) const {
  const auto found = promoted_at_.find(version);
  return found != promoted_at_.end() && found->second >= loop_.now() - tuning::kPingPongWindow;
}

}  // namespace tierswap
