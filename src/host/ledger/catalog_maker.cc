#include "host/ledger/catalog_maker.h"

#include "host/ledger/tuning.h"
#include "io/yield_budget.h"
#include "registry/signatures.h"

namespace tierswap {

CatalogMaker::CatalogMaker(Loop& loop, Signer& signer, Index& index, Epoch epoch,
                           uint32_t part_segments)
    : loop_(loop),
      signer_(signer),
      index_(index),
      segments_(index.segments()),
      epoch_(epoch),
      part_segments_(part_segments),
      history_(tuning::kCatalogHistoryParts * part_segments) {
  // An earlier run may have ended before it reported its dead slots.
  for (const auto& [id, vm] : index_.vms()) {
    if (vm.spec.is_memory() && vm.guest.swap_outs > 0 && segments_.count() > 0)
      listed_[id] = {{vm.spec.quota_bytes() / kPageSize, 0}};
  }
}

Task<> CatalogMaker::prepare() {
  // A start that began again has had another maker, which took the changes.
  for (const auto& [name, handle] : segments_.by_name()) segments_.mark_changed(name);
  YieldBudget yield_budget(loop_);
  for (const Serial name : segments_.take_changes()) {
    note_entry(name);
    co_await yield_budget.step();
  }
}

void CatalogMaker::note_entry(Serial name) {
  const Segment* segment = segments_.find(name);
  if (!segment) return entries_.erase(name);
  pb::CatalogUpdate update;
  describe(*segment, *update.mutable_catalog()->add_segments());
  entries_.note(update);
  if (segment->live_bytes == 0) on_empty(*segment);
}

uint64_t CatalogMaker::update() {
  const Serial dead_below = horizon();
  // Pages that are freed on their way to the pool were counted as listed, and change no segment.
  const bool has_emptied_vm = std::ranges::any_of(listed_, [&](const auto& entry) {
    const VmState* vm = entry.second.back().pages > 0 ? index_.find(entry.first) : nullptr;
    return vm && vm->used_pages() == 0;
  });
  if (made_ == 0 || segments_.has_changes() || has_emptied_vm ||
      dead_below != decode(head_.horizon())) {
    const Serial number{epoch_, ++made_};
    made_at_ = loop_.now();
    const std::set<Serial> changes = segments_.take_changes();
    for (const Serial name : changes) note_entry(name);
    history_.note(number, {changes.begin(), changes.end()});
    head_.Clear();
    *head_.mutable_number() = encode(number);
    if (dead_below != Serial{}) *head_.mutable_horizon() = encode(dead_below);
    head_.set_digest(entries_.digest());
    sign(signer_, head_);

    for (const auto& [id, vm] : index_.vms()) {
      if (vm.is_swap_disk()) continue;
      const uint64_t pages = std::min(vm.used_pages(), vm.pool_pages + vm.departing.size());
      std::deque<Listed>& listed = listed_[id];
      while (!listed.empty() && listed.back().pages <= pages) listed.pop_back();
      listed.push_back({pages, made_});
    }
  }

  const DropList& drops = index_.drops();
  while (!omitted_drops_.empty() && omitted_drops_.front().second <= drops.settled())
    omitted_drops_.pop_front();
  if (drops.committed() > drops_omitted_by(made_))
    omitted_drops_.emplace_back(made_, drops.committed());
  return made_;
}

pb::CatalogUpdate CatalogMaker::update_for(CatalogCursor cursor) {
  return next_update(head_, segments_.by_name(), history_, cursor, part_segments_,
                     [this](SegmentHandle handle, pb::Catalog::Segment& entry) {
                       describe(segments_.at(handle), entry);
                     });
}

void CatalogMaker::describe(const Segment& segment, pb::Catalog::Segment& entry) const {
  *entry.mutable_name() = encode(segment.name);
  entry.set_bytes(segment.bytes);
  entry.set_slots(segment.slots);
  entry.set_current(segment.current);
  if (segment.generation == Serial{}) return;
  *entry.mutable_generation() = encode(segment.generation);
  entry.set_current_tag(segments_.summer().tag(segment.name, segment.current_sum));
}

uint64_t CatalogMaker::drops_omitted_by(uint64_t catalog) const {
  for (const auto& [first, drops] : std::views::reverse(omitted_drops_)) {
    if (first <= catalog) return drops;
  }
  return index_.drops().settled();
}

uint64_t CatalogMaker::listed_pages(VmId vm) const {
  const auto found = listed_.find(vm);
  return found == listed_.end() ? 0 : found->second.front().pages;
}

void CatalogMaker::note_stored(uint64_t catalog) {
  for (auto& [vm, listed] : listed_) {
    while (!listed.empty() && listed.front().up_to_catalog < catalog) listed.pop_front();
  }
  std::erase_if(listed_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tierswap
