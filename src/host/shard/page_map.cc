#include "host/shard/page_map.h"

#include <random>

#include "host/shard/tuning.h"

namespace tierswap {
namespace {

// Where the `index`th of `parts` equal parts of `whole` begins.
PageNo start_of(uint64_t index, uint64_t parts, uint64_t whole) { return index * whole / parts; }

void count_stored(VmState& vm, const DramTier& dram, PageNo page, Time now,
                  pb::PageMap::Stretch& stretch) {
  const PageEntry entry = vm.table.get(page);
  if (entry.location.is_lost()) stretch.set_lost(stretch.lost() + 1);
  if (!entry.location.is_stored()) return;
  if (dram.find(vm, entry.version)) {
    stretch.set_dram(stretch.dram() + 1);
  } else if (entry.location.is_local()) {
    stretch.set_local(stretch.local() + 1);
  } else {
    stretch.set_pool(stretch.pool() + 1);
  }
  stretch.set_warmth(stretch.warmth() +
                     vm.ranking->warmth(vm.table.heat_or_none(page), kPageSize, now));
}

}  // namespace

// One page is drawn from each equal part, since a fixed stride could fall in step with the guest's.
pb::PageMap map_pages(VmState& vm, const DramTier& dram,
                      const std::function<bool(PageNo)>& in_guest, Time now) {
  const uint64_t pages = vm.table.pages();
  const uint64_t samples =
      std::min(pages, tuning::kPageMapStretches * tuning::kPageMapSamplesPerStretch);
  const uint64_t stretches = std::min(pages, tuning::kPageMapStretches);
  std::minstd_rand random(pages);
  pb::PageMap map;
  for (uint64_t sample = 0; sample < samples; ++sample) {
    if (sample == start_of(map.stretches_size(), stretches, samples)) map.add_stretches();
    pb::PageMap::Stretch& stretch = *map.mutable_stretches()->rbegin();
    const PageNo first = start_of(sample, samples, pages);
    const PageNo page = first + random() % (start_of(sample + 1, samples, pages) - first);
    stretch.set_sampled(stretch.sampled() + 1);
    if (in_guest(page)) {
      stretch.set_guest(stretch.guest() + 1);
    } else {
      count_stored(vm, dram, page, now, stretch);
    }
  }
  return map;
}

}  // namespace tierswap
