#include "host/pool_client/withholding.h"

#include "format/bitmap.h"

namespace tierswap {

Withholding::~Withholding() {
  for (const auto& [name, held] : slots_) segments_.stop_withholding(name.segment, name.slot);
}

bool Withholding::add(PageNo page) {
  const auto [version, place] = vm_.table.get(page);
  const SlotName name{segments_.at(place.segment()).name, place.slot()};
  const bool added = slots_.emplace(name, Held{page, version}).second;
  if (added) segments_.withhold(place);
  return added;
}

// A compaction may have moved a page meanwhile. Its former slot counts too, because the last
// catalog to reach the pool may not list the new one.
std::vector<SlotName> Withholding::release() {
  std::vector<SlotName> omitted;
  for (const auto& [name, held] : slots_) {
    if (segments_.stop_withholding(name.segment, name.slot)) omitted.push_back(name);
  }
  std::erase_if(omitted, [this](SlotName name) { return !is_at_rest(slots_.at(name)); });
  slots_.clear();
  return omitted;
}

// If so, any change to the page must first wait for a catalog that is yet to be made.
bool Withholding::is_at_rest(Held held) const {
  const auto [version, place] = vm_.table.get(held.page);
  if (version != held.version || !place.in_pool()) return false;
  const Segment& segment = segments_.at(place.segment());
  return test_bit(segment.current, place.slot()) && !segment.withheld.contains(place.slot());
}

}  // namespace tierswap
