// A shard's durable state: its VMs, the location of each of their pages, and its pool segments. The
// shard owns it, and only the shard's loop may use it.
//
// Only the journal changes that state, by applying changes that are durable. So the index shows
// nothing that a crash could undo. Everyone else changes it through the IndexWriter.
#pragma once

#include "format/host.pb.h"
#include "host/index/drop_list.h"
#include "host/index/segment_table.h"
#include "host/index/table_loader.h"
#include "host/index/vm_state.h"
#include "journal/journal.h"

namespace tierswap {

class Index final : public Journaled {
 public:
  using Vms = std::map<VmId, VmState>;
  using Fallbacks = std::multimap<PageRef, PageEntry>;
  // A page got a new local record, from a swap-out or a move.
  struct LocalWrite {
    PageRef page;
    PageEntry from;
    PageEntry to;
    std::vector<PageEntry> fallbacks;  // Those that it had before.
  };
  static constexpr uint64_t kCheckpointBytesPerSegment = 56;

  Index(Loop& loop, Bytes host_secret, Policy& policy)
      : loop_(loop),
        host_secret_(std::move(host_secret)),
        policy_(policy),
        segments_(loop, slot_key_) {}

  const pb::HostChange::Silence& last_silence() const { return silence_; }
  const pb::HostChange::StartState& start_state() const { return start_state_; }
  // The pool's members , as last seen, for a start without etcd.
  const pb::HostChange::Members& members() const { return members_; }
  const pb::HostChange::WitnessSets& witness_sets() const { return witness_sets_; }
  DropList& drops() { return drops_; }
  const Bytes& secret_check() const { return secret_check_; }  // Empty on a new disk.
  const SlotKey& slot_key() const { return slot_key_; }
  // The VMs whose removal began last, oldest first.
  const std::vector<VmId>& removed_vms() const { return removed_vms_; }
  Vms& vms() { return vms_; }
  bool has_swap_disks() const {
    return std::ranges::any_of(vms_, [](const auto& it) { return it.second.is_swap_disk(); });
  }
  VmState* find(VmId id);
  SegmentTable& segments() { return segments_; }

  // The former entries of pages whose last write may have been torn. Their records count as live
  // and stay in place, but no catalog lists them. Any change of a page drops its fallbacks. A page
  // has several if successive writes are in doubt, the latest first.
  const Fallbacks& fallbacks() const { return fallbacks_; }
  std::vector<PageEntry> fallbacks_of(PageRef page) const;
  bool has_fallback_in(SegmentHandle segment) const;
  // The live records that are no page's entry, and so cannot move: fallbacks and contenders.
  std::vector<PageLocation> unplaced_in(ExtentId extent) const;

  // No later catalog lists its copy.
  void cancel(Departure& departure);

  // Marks a page as resident in its memory guest, or as no longer so. This is not journalled.
  void set_in_guest(VmState& vm, PageNo page, bool in_guest);

  // The cached bytes are those of swap-cache copies, and are a part of the live ones.
  uint32_t live_bytes(ExtentId extent) const { return use_of(extent).live_bytes; }
  uint32_t cached_bytes(ExtentId extent) const { return use_of(extent).cached_bytes; }
  uint64_t local_cached_bytes() const { return local_cached_bytes_; }
  uint64_t local_live_bytes() const { return local_live_bytes_; }

  // Called while a change is applied.
  std::function<void(ExtentId)> on_extent_emptied = [](ExtentId) {};
  std::function<void(const VmState&, Version)> on_version_gone = [](const VmState&, Version) {};
  // Optional, for the simulator: a page has moved from local NVM to this slot of a segment.
  std::function<void(VmId, PageNo, Serial, uint32_t)> on_demoted;

  // Returns the local writes of the last commit that was replayed.
  std::vector<LocalWrite> end_replay();

  void apply(ByteView encoded) override;
  void begin_loading() override { loader_.emplace(loop_); }
  Task<> await_loading(uint64_t max_bytes) override;
  Task<> end_loading() override;
  void begin_replayed_commit() override { replayed_writes_.emplace(); }
  void begin_checkpoint() override;
  std::optional<Bytes> next_checkpoint_piece() override;
  void resume_checkpoint(ByteView piece) override;
  uint64_t checkpoint_bytes() const override;
  // An upper bound on what a VM with this many page entries adds to a checkpoint.
  static uint64_t vm_checkpoint_bytes(uint32_t pages, uint64_t entries, PageLocation untouched);

 private:
  // Where a checkpoint continues.
  struct Cursor {
    std::optional<Serial> last_segment;  // Empty once all segments have been written.
    VmId vm{};
    PageNo mask = 0;
    PageNo page = 0;
    uint64_t contender = 0;

    static Cursor after(const pb::HostChange& piece);
  };

  struct ExtentUse {
    uint32_t live_bytes = 0;
    uint32_t cached_bytes = 0;
  };

  ExtentUse use_of(ExtentId extent) const;
  void count_as_cached(VmState& vm, PageLocation location, int sign);
  void add_vm(const pb::HostChange::VmAdded& added);
  void remove_vm(VmId id);
  void forget_pages(const pb::HostChange& change);
  void keep_only_local_pages(VmState& vm);
  void adopt(VmState& vm, LoadedVm loaded);
  void apply_pages(const pb::HostChange& change);
  void apply_departures(const pb::HostChange& change);
  void apply_placed(const pb::HostChange::Placed& placed);
  void apply_cleared(const pb::HostChange::Cleared& cleared);
  void set_page(VmState& vm, PageNo page, PageEntry entry);
  void keep_fallback(const pb::HostChange::Fallback& fallback);
  void drop_fallbacks(PageRef page);
  void add_contenders(const pb::HostChange::Placed& added);
  void remove_contenders(const pb::HostChange::Placed& removed);
  void add_live_bytes(PageLocation location);
  void remove_live_bytes(PageLocation location);
  void add_to_counts(VmState& vm, PageEntry entry);
  void remove_from_counts(VmState& vm, PageEntry entry);

  pb::HostChange checkpoint_start();
  pb::HostChange checkpoint_segments(Serial after);
  pb::HostChange checkpoint_pages(const VmState& vm, Cursor from) const;

  Loop& loop_;
  Bytes host_secret_;
  const SlotKey slot_key_ = slot_key_of(host_secret_);
  Bytes secret_check_;
  std::vector<VmId> removed_vms_;
  Policy& policy_;

  pb::HostChange::StartState start_state_;
  pb::HostChange::Silence silence_;
  pb::HostChange::Members members_;
  pb::HostChange::WitnessSets witness_sets_;
  DropList drops_;
  Vms vms_;
  boost::unordered_flat_map<VmId, VmState*> vms_by_id_;  // A move looks one up for each record.
  SegmentTable segments_;
  Fallbacks fallbacks_;
  std::vector<ExtentUse> extents_;
  uint64_t local_cached_bytes_ = 0;
  uint64_t local_live_bytes_ = 0;
  std::optional<TableLoader> loader_;  // While there is one, the VMs here have no pages.
  std::optional<std::vector<LocalWrite>> replayed_writes_;  // Only at the end of a replay.

  mutable std::optional<uint64_t> checkpoint_bytes_;  // A cache: every allocation asks for it.
  std::optional<Cursor> checkpoint_cursor_;           // Empty until the first piece has been taken.
};

}  // namespace tierswap
