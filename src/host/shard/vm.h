// A VM's swap space: reads and writes, with the heat, the DRAM fills and the counting that go with
// them. It must be destroyed before its state leaves the index.
#pragma once

#include "host/mover/promoter.h"
#include "host/store/page_reader.h"
#include "host/swap/backend.h"
#include "io/windowed_counter.h"

namespace tierswap {

class Vm final : public SwapSpace, ReadHints, SwapCache, Backpressure {
 public:
  Vm(Tiers tiers, VmState& state, Policy& policy, Promoter& promoter);

  const pb::VmSpec& spec() const override { return state_.spec; }
  uint64_t used_pages() const override { return state_.used_pages(); }

  Task<Result<SwappedIn>> swap_in(PageNo page, Need need) override;
  Task<Result<>> swap_out(PageNo page, PackedPage contents, Time deadline) override;
  Task<Result<>> free(PageRange pages, Time deadline) override;
  void prefetch(PageNo page) override;

  bool is_stored(PageNo page) const override { return location_of(page).is_stored(); }
  bool is_zero(PageNo page) const override;
  bool is_unreachable(PageNo page) const override;
  bool is_readable(PageNo page) const override;
  bool is_out_of_space() const override { return tiers_.local.writers_wait(); }

  void record_as_memory() override;
  void note_resident(PageNo page, Need need) override;
  void note_evicting(PageNo page) override { state_.table.set_in_guest(page, false); }
  bool swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) override;

  VmBackends backends();
  pb::VmStatus status() const;
  pb::PageMap map(const std::function<bool(PageNo)>& in_guest) const;

 private:
  PageLocation location_of(PageNo page) const { return state_.table.get(page).place; }
  bool needs_pool(PageNo page) const;
  Task<Result<FetchedPage>> fetch(PageNo page, Need need);
  void note_read(PageNo page, const FetchedPage& read);
  void note_swap_out(PageNo page, const PackedPage& contents);
  void consider_promoting(PageNo page, const PackedPage& contents);
  Task<> fetch_into_dram(PageNo page);
  Task<> drop_spare_copy(PageNo page);
  Result<> count_if_refused(Result<> result);

  Tiers tiers_;
  VmState& state_;
  Policy& policy_;
  Promoter& promoter_;
  uint64_t last_version_;
  uint32_t pool_reads_ = 0;
  Signal pool_read_ended_{tiers_.loop};
  uint64_t swap_ins_ = 0;
  uint64_t swap_outs_ = 0;
  Duration waited_{};
  WindowedCounter recent_wait_ns_{tiers_.loop, kStallWindow, [this] { return waited_.count(); }};
  Scope prefetches_;
  Scope drops_;
  Scope promotions_;
};

}  // namespace tierswap
