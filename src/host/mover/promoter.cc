#include "host/mover/promoter.h"

#include "base/rare_path.h"
#include "host/store/page_writer.h"

namespace tierswap {
namespace {

constexpr Duration kLargestBurst = 1s;
constexpr Duration kPatience = 200ms;

}  // namespace

Promoter::Promoter(Tiers tiers, uint64_t bytes_per_second)
    : tiers_(tiers), bytes_per_second_(bytes_per_second), paid_until_(tiers.loop.now()) {}

Task<> Promoter::promote(VmState& vm, PageNo page, PackedPage contents) {
  const PageEntry entry = vm.table.get(page);
  const Time demoted_at = tiers_.index.segments().at(entry.place.segment()).demoted_at;
  const auto wanted = [&] {
    return vm.table.get(page) == entry && !vm.table.is_in_guest(page) &&
           !tiers_.local.writers_wait();
  };
  // Whoever asked for the page goes first, and may lend it to a guest.
  co_await tiers_.loop.yield();
  const uint32_t bytes = entry.place.length();
  if (!wanted() || !tiers_.pool.catalog.is_reachable() || !spend(bytes)) co_return;

  Bytes record = vm.cipher.seal(page, entry.version, tiers_.loop.random(), contents);
  const Time start = tiers_.loop.now();
  if (!co_await store_page(tiers_, vm, page, entry.version, std::move(record), start + kPatience,
                           wanted)) {
    rare_path<"mover: a promotion is given up">();
    co_return;
  }
  tiers_.stats.promoted_bytes += bytes;
  if (demoted_at > start - kPingPongWindow) tiers_.stats.pingpong_bytes += bytes;
  remember(entry.version);
}

bool Promoter::spend(uint64_t bytes) {
  if (bytes_per_second_ == 0) return false;
  const Time now = tiers_.loop.now();
  const Time paid_until = std::max(paid_until_, now - kLargestBurst) +
                          Duration(bytes * Duration(1s).count() / bytes_per_second_);
  if (paid_until > now) return false;
  paid_until_ = paid_until;
  return true;
}

void Promoter::remember(Version version) {
  const Time now = tiers_.loop.now();
  promoted_at_[version] = now;
  history_.emplace_back(version, now);
  for (; history_.front().second < now - kPingPongWindow; history_.pop_front()) {
    if (!promoted_lately(history_.front().first)) promoted_at_.erase(history_.front().first);
  }
}

bool Promoter::promoted_lately(Version version) const {
  const auto found = promoted_at_.find(version);
  return found != promoted_at_.end() && found->second >= tiers_.loop.now() - kPingPongWindow;
}

}  // namespace tierswap
