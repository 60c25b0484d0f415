#include "host/index/drop_list.h"

#include "format/serial.h"

namespace tierswap {
namespace {

constexpr uint64_t kBytesPerDrop = 21;

void add_to(pb::HostChange::Drops& change, PageRef page, Version version) {
  change.add_vms(std::to_underlying(page.vm));
  change.add_pages(page.page);
  change.add_versions(std::to_underlying(version));
}

}  // namespace

uint64_t DropList::last_of(VmId vm, PageRange pages) const {
  uint64_t last = 0;
  const auto end = last_by_page_.lower_bound({vm, pages.end()});
  for (auto at = last_by_page_.lower_bound({vm, pages.first}); at != end; ++at)
    last = std::max(last, at->second);
  return last;
}

void DropList::add(PageRef page, Version version) {
  if (!change_) change_.emplace();
  if (change_->versions().empty()) change_->set_first(committed() + pending_ + 1);
  add_to(*change_, page, version);
  ++pending_;
}

void DropList::settle(uint64_t count, Serial floor) {
  if (count <= settled_ && floor <= floor_) return;
  if (!change_) change_.emplace();
  floor_ = std::max(floor_, floor);
  forget(count);
}

std::optional<pb::HostChange::Drops> DropList::take_change() {
  if (change_) {
    change_->set_settled(settled_);
    *change_->mutable_floor() = encode(floor_);
  }
  return std::exchange(change_, {});
}

void DropList::forget(uint64_t count) {
  for (; settled_ < count && !drops_.empty(); drops_.pop_front()) {
    const auto last = last_by_page_.find(drops_.front().page);
    if (last->second == ++settled_) last_by_page_.erase(last);
  }
  settled_ = std::max(settled_, count);
}

// A checkpoint repeats drops that a replay may know already.
void DropList::apply(const pb::HostChange::Drops& change) {
  floor_ = std::max(floor_, decode(change.floor()));
  forget(change.settled());
  for (int i = 0; i < change.versions_size(); ++i) {
    if (change.first() + i <= committed()) continue;
    const PageRef page{VmId{change.vms(i)}, change.pages(i)};
    drops_.push_back({page, Version{change.versions(i)}});
    last_by_page_[page] = committed();
    pending_ -= pending_ > 0;
  }
}

pb::HostChange::Drops DropList::checkpoint() const {
  pb::HostChange::Drops change;
  change.set_settled(settled_);
  *change.mutable_floor() = encode(floor_);
  change.set_first(settled_ + 1);
  for (const Drop& drop : drops_) add_to(change, drop.page, drop.version);
  return change;
}

uint64_t DropList::checkpoint_bytes() const { return drops_.size() * kBytesPerDrop; }

}  // namespace tierswap
