// The heat policy's choice of victim. A clock hand sweeps the guest's pages, a fixed number for
// each page that comes in; one pass over all of them is a lap. It notes which pages were used,
// trains a ReuseModel, and lists the resident pages that the model values least.
//
// Absent pages are watched too, since their use is a fault. So the model learns from its own
// mistakes, and has something to learn from where there are no accessed bits.
#pragma once

#include "host/placement/policy.h"
#include "host/placement/reuse_model.h"
#include "host/placement/victim_list.h"

namespace tierswap {

class LearningSet final : public ResidentSet {
 public:
  LearningSet(uint32_t pages, AccessBits* accessed);

  void insert(PageNo page, Need need, Time now) override;
  void erase(PageNo page) override;
  std::optional<PageNo> evict(Time now) override;

  Presence presence(PageNo page) override;
  bool sees_use() const override { return accessed_ != nullptr; }
  float price() const override;

 private:
  // How a page was used since the hand last passed. A prefetched page is `awaited` until its first
  // use.
  enum class Use : uint8_t { none, awaited, prefetched, direct };

  struct Page {
    uint8_t age = 0;  // Laps since it was last used.
    // The logarithm of a decayed count of uses, as of the last use. Zero if it was never used.
    uint8_t frequency = 0;
    bool resident : 1 = false;
    bool streamed : 1 = false;
    Use use : 2 = Use::none;
    // Laps for which a newcomer is still safe from eviction, or a victim still counts as recent.
    uint8_t recent : 4 = 0;

    bool was_used() const { return use == Use::prefetched || use == Use::direct; }
    ReuseModel::Kind kind() const;
    void end_lap();
  };

  void poll_accessed_bit(PageNo page);
  void sweep(uint64_t steps);
  void visit(PageNo page);
  int rank(const Page& page) const;

  std::vector<Page> pages_;
  AccessBits* accessed_;
  uint32_t resident_count_ = 0;
  ReuseModel model_;

  uint32_t steps_per_arrival_;
  uint64_t steps_owed_ = 0;
  PageNo hand_ = 0;
  // Of this lap and the last. Entries are hints, checked when they are taken.
  VictimList listed_;
  VictimList listed_before_;

  float victim_laps_ = 0;
  float victims_missed_ = 0;
};

}  // namespace tierswap
