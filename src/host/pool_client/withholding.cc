#include "host/pool_client/withholding.h"

#include "format/bitmap.h"

namespace tierswap {

bool Withholding::add(PageNo page, CatalogNeed need) {
  const auto [version, place] = index_.find(vm_)->table.get(page);
  const SlotName name{segments_.at(place.segment()).name, place.slot()};
  const bool added = slots_.emplace(name, Held{page, version}).second;
  if (added) segments_.withhold({version, place}, need == CatalogNeed::pair);
  if (slots_.size() == 1) active_.all.insert(this);
  return added;
}

void Withholding::add_omitted(VmId vm, std::set<PageNo>& pages) const {
  if (vm != vm_) return;
  for (const auto& [name, held] : slots_) {
    const Segment* segment = segments_.find(name.segment);
    if (segment && segment->withheld.at(name.slot).was_omitted) pages.insert(held.page);
  }
}

void Withholding::count_omitted(RollbackMarker::Unlisted& bounds) const {
  for (const auto& [name, held] : slots_) {
    const Segment* segment = segments_.find(name.segment);
    if (!segment || segment->withheld.at(name.slot).was_omitted) ++bounds.of(vm_);
  }
}

// Returns the slots that were withheld. A compaction may have moved a page meanwhile. Its former
// slot is logged too, because the last catalog to reach the pool may not list the new one.
std::vector<SlotName> Withholding::release() {
  std::vector<SlotName> all;
  std::vector<SlotName> omitted;
  for (const auto& [name, held] : slots_) {
    all.push_back(name);
    if (segments_.stop_withholding(name.segment, name.slot)) omitted.push_back(name);
  }
  for (const SlotName name : omitted) {
    const Held held = slots_.at(name);
    if (is_at_rest(held))
      refusals_.add(name, segments_.find(name.segment)->generation, {vm_, held.page}, held.version);
  }
  if (!slots_.empty() && active_.all.erase(this) > 0) active_.on_release();
  slots_.clear();
  return all;
}

// Whether the page is unchanged and no other change to it is under way. Any later change must then
// wait for a catalog that is yet to be made.
bool Withholding::is_at_rest(Held held) const {
  const VmState* vm = index_.find(vm_);
  if (!vm) return false;
  const auto [version, place] = vm->table.get(held.page);
  if (version != held.version || !place.in_pool()) return false;
  const Segment& segment = segments_.at(place.segment());
  return test_bit(segment.current, place.slot()) && !segment.withheld.contains(place.slot());
}

}  // namespace tierswap
