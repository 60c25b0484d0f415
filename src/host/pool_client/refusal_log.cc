#include "host/pool_client/refusal_log.h"

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/serial.h"

namespace tierswap {
namespace {

// If the pool can be reached, the next catalog makes the entry needless within this time.
constexpr Duration kCatalogTime = 50ms;

}  // namespace

RefusalLog::RefusalLog(Loop& loop, Registry registry, OwnerId owner)
    : loop_(loop), registry_(registry), owner_(owner), wanted_(loop), restored_(loop) {
  scope_.spawn(keep_writing());
}

Task<> RefusalLog::restore(std::vector<SlotName> slots, Serial last_made) {
  if (slots.empty()) co_return;
  for (const SlotName& name : slots) unwritten_[{last_made, name.segment}].insert(name.slot);
  wanted_.notify();
  const uint64_t ticket = ++added_;
  while (acknowledged_ <= last_made && written_ < ticket) co_await restored_.wait();
}

void RefusalLog::note_acknowledged(Serial catalog) {
  acknowledged_ = catalog;
  unwritten_.erase(unwritten_.begin(), unwritten_.lower_bound({catalog, {}}));
  restored_.notify();
}

Task<> RefusalLog::keep_writing() {
  for (;;) {
    while (unwritten_.empty()) co_await wanted_.wait();
    co_await loop_.sleep(kCatalogTime);
    if (unwritten_.empty()) continue;
    const uint64_t covered = added_;
    const Entries entries = unwritten_;
    if (!co_await registry_.update_refusals(owner_, [&](auto& record) { merge(entries, record); }))
      continue;
    rare_path<"host: the registry keeps the slots of a refused change">();
    if (covered == added_) unwritten_.clear();
    written_ = covered;
    restored_.notify();
  }
}

// Entries that an acknowledged catalog has overtaken are dropped, which bounds the record.
void RefusalLog::merge(const Entries& entries, pb::RefusalRecord& record) const {
  Entries all = entries;
  for (const auto& entry : record.entries()) {
    if (decode(entry.through()) < acknowledged_) continue;
    all[{decode(entry.through()), decode(entry.segment())}].insert(entry.slots().begin(),
                                                                   entry.slots().end());
  }
  record.clear_entries();
  for (const auto& [key, slots] : all) {
    auto& entry = *record.add_entries();
    *entry.mutable_through() = encode(key.first);
    *entry.mutable_segment() = encode(key.second);
    entry.mutable_slots()->Add(slots.begin(), slots.end());
  }
}

void apply_refusals(const pb::RefusalRecord& record, pb::Catalog& catalog) {
  auto& segments = *catalog.mutable_segments();
  const auto name_of = [](const pb::Catalog::Segment& segment) { return decode(segment.name()); };
  for (const auto& entry : record.entries()) {
    if (decode(entry.through()) < decode(catalog.number())) continue;
    const auto found = std::ranges::lower_bound(segments, decode(entry.segment()), {}, name_of);
    if (found == segments.end() || name_of(*found) != decode(entry.segment())) continue;
    for (const uint32_t slot : entry.slots()) {
      if (slot < found->slots()) set_bit(*found->mutable_current(), slot);
    }
  }
}

}  // namespace tierswap
