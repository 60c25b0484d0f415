#include "pool/witness/root_watch.h"

#include "pool/store/pool_state.h"
#include "pool/witness/tuning.h"

namespace tierswap {

void RootWatch::add_to(pb::LedgerCopy& copy, OwnerId owner) const {
  if (!heads_.contains(owner)) return;
  for (const auto& [epoch, head] : heads_.at(owner)) *copy.add_root_heads() = head;
}

Task<> RootWatch::watch_loop() {
  for (;; co_await loop_.sleep(tuning::kRootWatchInterval)) {
    const auto disks = co_await registry_.disks();
    if (!disks) continue;
    for (const auto& [name, record] : *disks) {
      if (const std::optional<uint32_t> host = host_named(name); host && record.has_ledger_head())
        note(OwnerId{*host}, record.ledger_head());
    }
  }
}

void RootWatch::note(OwnerId owner, const pb::SealedHead& head) {
  if (head.ByteSizeLong() > kMaxSealedHeadBytes) return;
  std::map<Epoch, pb::SealedHead>& runs = heads_[owner];
  pb::SealedHead& last = runs[Epoch{head.number().epoch()}];
  if (head.number().count() > last.number().count()) last = head;
  if (runs.size() > tuning::kWatchedRuns) runs.erase(runs.begin());
}

}  // namespace tierswap
