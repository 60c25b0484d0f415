// One VM's swap space, as its front ends see it. It turns their requests into reads and writes of
// the tiers, and does what goes with those: it tracks heat, fills the DRAM tier, starts promotions
// and counts. Admission owns it, and only the shard's loop may use it.
//
// It must be destroyed before its VmState leaves the index.
#pragma once

#include "host/mover/promoter.h"
#include "host/mover/releaser.h"
#include "host/shard/guest_claims.h"
#include "host/shard/shard_stats.h"
#include "host/store/page_reader.h"
#include "host/swap/backend.h"
#include "io/windowed_counter.h"

namespace tierswap {

class Vm final : public SwapSpace, ReadHints, DirectReader, BatchWriter, SwapCache, Backpressure {
 public:
  // The seed is random, and new in each run.
  Vm(Loop& loop, VmState& state, uint64_t version_seed, IndexWriter& index_writer, DramTier& dram,
     PageReader& reader, PageWriter& writer, Promoter& promoter, Releaser& releaser,
     SwapThrottle& throttle, SwapStats& stats);
  ~Vm() override { stats_.wait_of_former_vms += waited_; }

  const pb::VmSpec& spec() const override { return state_.spec; }
  uint64_t used_pages() const override { return state_.used_pages() - claims_.surplus_pages(); }

  Task<Result<SwappedIn>> swap_in(PageNo page, Need need) override;
  Task<Result<>> swap_out(PageNo page, PackedPage contents, Time deadline) override;
  Task<Result<>> free(PageRange pages, Time deadline) override;
  void prefetch(PageNo page) override;
  void consider_keeping(const PageCopy& read) override;

  PageCopy locate(PageNo page) override;
  AwaitRecord ask_pool(const PageCopy& copy) override {
    return reader_.ask_pool(state_, copy.page);
  }
  void read_here(std::span<PageCopy> copies, Callback meanwhile) override {
    reader_.read_here(state_, copies, std::move(meanwhile));
  }
  void note_swap_in(PageNo page, Need need, Tier from, Duration took) override;
  void consider_promoting(PageNo page, const PackedPage& contents) override;

  SealedPage seal(PageNo page, PackedPage contents, uint32_t salt) override;
  std::vector<SealedPage> seal_batch(std::span<const PageToSeal> pages, uint32_t salt) override;
  Task<Result<size_t>> swap_out(std::span<const SealedPage> pages, Time deadline) override;

  bool is_in_pool(PageNo page) const override {
    return location_of(page).in_pool() || state_.departing.contains(page);
  }
  bool has_pages() const override { return state_.has_pages(); }
  bool is_stored(PageNo page) const override { return location_of(page).is_stored(); }
  bool has_lost_a_disk() const override { return state_.table.untouched().is_lost(); }
  bool is_zero(PageNo page) const override;
  bool is_unreachable(PageNo page) const override;
  bool is_readable(PageNo page) const override;
  bool is_out_of_space() const override { return writer_.has_waiting_writers() || is_overloaded(); }
  bool is_overloaded() const override { return writer_.is_overloaded(); }

  void record_as_memory() override;
  void recall_as_memory() override;
  std::optional<uint32_t> holder_user() const override { return holder_user_; }
  void record_holder_user(std::optional<uint32_t> user) override;
  Task<> choose_pages(SavedVersions saved) override;
  bool has_surplus() const override { return claims_.surplus_pages() > 0; }
  bool accept_guest(GuestClaim noted) override { return claims_.accept(noted); }
  GuestClaim claim() const override { return claims_.claim(); }
  void note_guest_checks_versions() override { state_.guest_checks_versions = true; }
  bool may_be_on_wrong_disk() const override { return index_writer_.may_be_wrong_disk(); }
  void note_resident(PageNo page, Need need) override;
  void note_evicting(PageNo page) override { index_writer_.set_in_guest(state_, page, false); }
  void note_detached() override;
  Task<> await_detached() override;
  Version version_of(PageNo page) const override { return state_.table.get(page).version; }
  void check_local_copies(std::span<PageCopy> copies) override {
    reader_.check_local(state_, copies);
  }
  Task<std::optional<PackedPage>> check_pool_copy(PageNo page, Version version) override {
    return reader_.check_pool(state_, page, version);
  }
  bool swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) override;

  // Drops swap-cache copies until at most this many pages are stored, as far as it can.
  Task<> shed_copies(uint64_t max_pages);

  // The shard's policy, budget and window are only passed on to the front ends.
  VmBackends backends(Policy& policy, MemoryBudget& budget, EvictionWindow& window, Lease& lease);
  pb::VmStatus status() const;
  pb::PageMap map(const std::function<bool(PageNo)>& in_guest) const;

 private:
  PageLocation location_of(PageNo page) const { return state_.table.get(page).location; }
  bool needs_pool(PageNo page) const { return reader_.needs_pool(state_, page); }
  Task<Result<FetchedPage>> fetch(PageNo page, Need need, Asker asker = Asker::client);
  Task<Result<FetchedPage>> fetch_recorded(PageNo page, Need need);
  void note_read(PageNo page, Tier from, const PackedPage& contents);
  void note_stored(std::span<const SealedPage> pages);
  void note_swap_out(PageNo page, Change change, Time now);
  void offer_to_dram(PageNo page, const PackedPage& contents);
  Task<> free_local_pages(PageRange pages, Time deadline);
  Task<> fetch_into_dram(PageNo page);
  Task<> drop_unwanted_copies();
  void note_wait_for_read(Tier from, Duration took);
  Task<> unmark_resident_pages();
  void note_refusal(const Error& error);
  pb::Shortage shortage() const;
  pb::StallCause stall_cause() const;

  Loop& loop_;
  VmState& state_;
  IndexWriter& index_writer_;
  DramTier& dram_;
  PageReader& reader_;
  PageWriter& writer_;
  Promoter& promoter_;
  Releaser& releaser_;
  SwapThrottle::Account account_;
  SwapStats& stats_;
  std::atomic<uint64_t> last_version_;
  std::optional<uint32_t> holder_user_ = state_.holder_user;  // Including what is not committed.
  GuestClaims claims_{loop_, state_, index_writer_, writer_};
  uint32_t pool_reads_ = 0;
  Signal pool_read_ended_{loop_};
  Time pool_awaited_since_;  // While there are pool reads: since when none has ended.
  Time refused_at_ = Time::min();
  bool was_refused_for_quota_ = false;
  std::vector<PageRef> unwanted_copies_;
  PageNo shed_cursor_ = 0;
  Time next_search_;
  bool is_shedding_ = false;
  Signal shed_{loop_};
  bool is_detaching_ = false;
  Signal detached_{loop_};
  uint64_t swap_ins_ = 0;
  uint64_t swap_outs_ = 0;
  uint32_t dram_offers_ = 0;
  std::atomic<bool> keeps_contents_ = true;  // Of batches: the DRAM tier would take some.
  Duration waited_{};
  StallMeter stall_;
  WindowedCounter recent_wait_ns_{loop_, kStallWindow, [this] { return waited_.count(); }};
  Scope prefetches_;
  Scope drops_;
  Scope promotions_;
  Scope detaching_;
};

}  // namespace tierswap
