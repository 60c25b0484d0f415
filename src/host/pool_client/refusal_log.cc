#include "host/pool_client/refusal_log.h"

#include <fmt/core.h>

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/plain.h"
#include "format/serial.h"
#include "host/pool_client/tuning.h"

namespace tierswap {
namespace {

// Each record has a key of its own, and must stay within KeyValue::kMaxSwapBytes as JSON.
constexpr size_t kMaxEntriesPerRecord = 96;

using Entry = RefusalEntry;

// The index of the segment that the entry corrects, if it is about this catalog.
std::optional<int> corrected_segment(const Entry& entry, const pb::Catalog& catalog) {
  if (entry.through < decode(catalog.number())) return {};
  const auto& segments = catalog.segments();
  const auto name_of = [](const pb::Catalog::Segment& segment) { return decode(segment.name()); };
  const auto found = std::ranges::lower_bound(segments, entry.name.segment, {}, name_of);
  if (found == segments.end() || name_of(*found) != entry.name.segment ||
      entry.name.slot >= found->slots())
    return {};
  return static_cast<int>(found - segments.begin());
}

}  // namespace

std::vector<Entry> entries_of(const pb::RefusalRecord& record) {
  std::vector<Entry> entries;
  for (ByteView rest = record.entries(); rest.size() >= sizeof(Entry);
       rest.remove_prefix(sizeof(Entry))) {
    entries.push_back(load<Entry>(rest));
  }
  return entries;
}

RefusalLog::RefusalLog(Loop& loop, Registry registry, OwnerId owner)
    : loop_(loop), registry_(registry), owner_(owner), changed_(loop) {
  scope_.spawn(write_loop());
  scope_.spawn(erase_loop());
}

void RefusalLog::note_acknowledged(Serial catalog) {
  acknowledged_ = catalog;
  const auto is_overtaken = [&](const auto& it) { return it.second.entry.through < catalog; };
  if (std::erase_if(unwritten_, is_overtaken) > 0) changed_.notify();
}

void RefusalLog::add(SlotName slot, Serial generation, PageRef page, Version version) {
  unwritten_[slot] = {{slot, last_made_, generation, version}, page};
  changed_.notify();
}

void RefusalLog::add_unrestored(VmId vm, std::set<PageNo>& pages) const {
  for (const auto& [name, it] : unwritten_) {
    if (it.page.vm == vm) pages.insert(it.page.page);
  }
}

void RefusalLog::count_unrestored(RollbackMarker::Unlisted& bounds) const {
  for (const auto& [name, it] : unwritten_) ++bounds.of(it.page.vm);
}

Task<> RefusalLog::await_restored(std::vector<SlotName> slots) {
  for (const SlotName slot : slots) {
    while (unwritten_.contains(slot)) co_await changed_.wait();
  }
}

Task<> RefusalLog::write_loop() {
  for (bool has_more = false;;) {
    while (unwritten_.empty()) co_await changed_.wait();
    if (!std::exchange(has_more, false)) co_await loop_.sleep(tuning::kRefusalWriteDelay);
    pb::RefusalRecord record;
    for (size_t count = 0; const auto& [name, it] : unwritten_) {
      if (count++ == kMaxEntriesPerRecord) break;
      *record.mutable_entries() += view_of(it.entry);
    }
    if (record.entries().empty()) continue;

    const std::string key =
        fmt::format("{}-{}", std::to_underlying(last_made_.epoch), ++writes_begun_);
    const Result<> written = co_await registry_.add_refusals(owner_, key, record);
    etcd_may_have_entries_ = true;
    if (!written) continue;
    rare_path<"host: etcd records the slots of a change that was not made">();
    for (const Entry& entry : entries_of(record)) {
      const auto found = unwritten_.find(entry.name);
      if (found != unwritten_.end() && view_of(found->second.entry) == view_of(entry))
        unwritten_.erase(found);
    }
    has_more = !unwritten_.empty();
    changed_.notify();
  }
}

Task<> RefusalLog::erase_loop() {
  const auto is_overtaken = [this](const Entry& entry) { return entry.through < acknowledged_; };
  for (;;) {
    co_await loop_.sleep(loop_.jitter(tuning::kRefusalEraseInterval));
    if (!std::exchange(etcd_may_have_entries_, false)) continue;
    const auto records = co_await registry_.refusals(owner_);
    bool any_left = !records;
    for (const auto& [key, record] : records.value_or(Registry::Refusals())) {
      const bool erased = std::ranges::all_of(entries_of(record), is_overtaken) &&
                          co_await registry_.erase_refusals(owner_, key);
      any_left |= !erased;
    }
    etcd_may_have_entries_ |= any_left;
  }
}

std::vector<Entry> omitted_slots(const pb::RefusalRecord& record, const pb::Catalog& catalog) {
  std::vector<Entry> entries = entries_of(record);
  std::erase_if(entries, [&](const Entry& entry) {
    const std::optional<int> at = corrected_segment(entry, catalog);
    return !at || test_bit(catalog.segments(*at).current(), entry.name.slot);
  });
  return entries;
}

void apply_refusals(const pb::RefusalRecord& record, pb::Catalog& catalog) {
  for (const Entry& entry : entries_of(record)) {
    const std::optional<int> at = corrected_segment(entry, catalog);
    if (!at) continue;
    pb::Catalog::Segment& segment = *catalog.mutable_segments(*at);
    set_bit(*segment.mutable_current(), entry.name.slot);
    if (entry.generation > decode(segment.generation()))
      *segment.mutable_generation() = encode(entry.generation);
  }
}

}  // namespace tierswap
