// A shard's *drops*: the versions whose pool copies it has given up, and which the catalog that a
// recovery would use may still list (lab/spec/ledger.md). The index owns the list, and only the
// shard's loop may use it.
//
// Drops are numbered from 1, for the life of the disk. Each is committed with the change that makes
// it, and is *settled* once no recovery can find the copy. The journal learns of that later, with
// whatever it commits next, or at once if the page is free.
#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "format/host.pb.h"
#include "host/index/tuning.h"
#include "host/index/vm_state.h"

namespace tierswap {

class DropList {
 public:
  uint64_t settled() const { return settled_; }
  uint64_t committed() const { return settled_ + drops_.size(); }
  // No catalog from this one on lists a settled drop.
  Serial floor() const { return floor_; }

  // Whether the root in etcd could hold so many more. An empty list takes any number.
  bool has_room_for(uint64_t more) const {
    const uint64_t open = drops_.size() + pending_;
    return more == 0 || open == 0 || open + more <= tuning::kMaxOpenDrops;
  }
  auto those_that_fit() const { return drops_ | std::views::take(tuning::kMaxOpenDrops); }
  auto those_after(uint64_t number) const {
    return drops_ | std::views::drop(std::max(number, settled_) - settled_);
  }
  uint64_t last_that_fits() const { return settled_ + those_that_fit().size(); }
  // The number of the last committed drop of any of these pages, or 0 if all are settled.
  uint64_t last_of(VmId vm, PageRange pages) const;

  // For the IndexWriter. The first two are added to the change that the third returns.
  void add(PageRef page, Version version);
  void settle(uint64_t count, Serial floor);
  std::optional<pb::HostChange::Drops> take_change();

  void apply(const pb::HostChange::Drops& change);
  pb::HostChange::Drops checkpoint() const;
  uint64_t checkpoint_bytes() const;

 private:
  struct Drop {
    PageRef page;
    Version version = Version::none;
  };

  void forget(uint64_t count);

  uint64_t settled_ = 0;
  Serial floor_;
  std::deque<Drop> drops_;
  std::map<PageRef, uint64_t> last_by_page_;
  uint64_t pending_ = 0;  // Added, and not applied yet.
  std::optional<pb::HostChange::Drops> change_;
};

}  // namespace tierswap
