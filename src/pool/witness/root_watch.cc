#include "pool/witness/root_watch.h"

#include "pool/store/changes.h"
#include "pool/witness/tuning.h"

namespace tierswap {

void RootWatch::add_to(pb::LedgerCopy& copy, OwnerId owner) const {
  if (const pb::SealedHead& saved = state_.root_head_of(owner); saved.has_number())
    *copy.add_root_heads() = saved;
  if (!heads_.contains(owner)) return;
  for (const auto& [epoch, head] : heads_.at(owner)) *copy.add_root_heads() = head;
}

Task<> RootWatch::watch_loop() {
  for (;; co_await loop_.sleep(tuning::kRootWatchInterval)) {
    const auto disks = co_await registry_.disks_in_turns(loop_);
    if (!disks) continue;
    for (const auto& [name, record] : *disks) {
      if (const std::optional<uint32_t> host = host_named(name); host && record.has_ledger_head())
        note(OwnerId{*host}, record.ledger_head());
    }
    if (on_read) on_read(*disks);
    read_.notify();
  }
}

// It has a loop of its own, so that a slow disk does not hold up the watch.
Task<> RootWatch::save_loop() {
  for (;; co_await read_.wait()) {
    bool has_appended = false;
    for (const auto& [owner, runs] : heads_) {
      const pb::SealedHead& highest = runs.rbegin()->second;
      if (is_saved(owner, highest) || state_.is_retired(owner)) continue;
      journal_.append(pool_change::root_head(owner, highest));
      has_appended = true;
    }
    if (has_appended) co_await journal_.durable();
  }
}

// A witness's own head does not show that etcd has stood in for the catalog which it names.
bool RootWatch::is_saved(OwnerId owner, const pb::SealedHead& sealed) const {
  const Serial number = decode(sealed.number());
  if (number <= decode(state_.root_head_of(owner).number())) return true;
  pb::LedgerHead head;
  return number <= decode(state_.head_of(owner).number()) && head.ParseFromString(sealed.head()) &&
         state_.catalogs().contains(owner) &&
         decode(head.catalog()) <= state_.catalog_of(owner).number();
}

void RootWatch::note(OwnerId owner, const pb::SealedHead& head) {
  if (head.ByteSizeLong() > kMaxSealedHeadBytes) return;
  std::map<Epoch, pb::SealedHead>& runs = heads_[owner];
  pb::SealedHead& last = runs[Epoch{head.number().epoch()}];
  if (head.number().count() > last.number().count()) last = head;
  if (runs.size() > tuning::kWatchedRuns) runs.erase(runs.begin());
}

}  // namespace tierswap
