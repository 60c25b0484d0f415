// A shard's durable state: its VMs, where each page is, and its pool segments. Only the journal
// changes it, so it always says what has been, or may at once be, acknowledged.
#pragma once

#include "format/host.pb.h"
#include "host/index/segment_table.h"
#include "host/index/vm_state.h"
#include "journal/journal.h"

namespace tierswap {

class Index final : public Journaled {
 public:
  using Vms = std::map<VmId, VmState>;
  static constexpr uint64_t kCheckpointBytesPerSegment = 40;

  Index(Loop& loop, Bytes host_secret, Policy& policy)
      : loop_(loop), host_secret_(std::move(host_secret)), policy_(policy), segments_(loop) {}

  const pb::HostChange::StartState& start_state() const { return start_state_; }
  const pb::HostChange::Members& members() const { return members_; }
  const std::map<uint32_t, uint32_t>& incarnations() const { return incarnations_; }
  const Bytes& secret_check() const { return secret_check_; }  // Empty on a new disk.
  Vms& vms() { return vms_; }
  VmState* find(VmId id);
  SegmentTable& segments() { return segments_; }

  uint32_t live_bytes(ExtentId extent) const;
  uint64_t local_live_bytes() const { return local_live_bytes_; }

  // Called while a change is applied.
  std::function<void(ExtentId)> on_extent_emptied = [](ExtentId) {};
  std::function<void(Version)> on_version_gone = [](Version) {};

  void apply(ByteView encoded) override;
  void begin_checkpoint() override;
  std::optional<Bytes> next_checkpoint_piece() override;
  void resume_checkpoint(ByteView piece) override;
  uint64_t checkpoint_bytes() const override;
  // What a VM adds to it.
  static uint64_t vm_checkpoint_bytes(uint32_t pages, uint64_t entries, PageLocation untouched);

 private:
  // Where a dump goes on.
  struct Cursor {
    VmId vm{};
    PageNo mask = 0;
    PageNo page = 0;

    static Cursor after(const pb::HostChange& piece);
  };

  void add_vm(const pb::HostChange::VmAdded& added);
  void remove_vm(VmId id);
  void place_pages(const pb::HostChange::Placed& placed);
  void clear_pages(const pb::HostChange::Cleared& cleared);
  void set_page(VmState& vm, PageNo page, PageEntry entry);
  void count_in(VmState& vm, PageLocation place);
  void count_out(VmState& vm, PageLocation place);

  pb::HostChange checkpoint_all_but_pages();
  static pb::HostChange checkpoint_pages(const VmState& vm, Cursor from);

  Loop& loop_;
  Bytes host_secret_;
  Bytes secret_check_;
  Policy& policy_;

  pb::HostChange::StartState start_state_;
  pb::HostChange::Members members_;
  std::map<uint32_t, uint32_t> incarnations_;
  Vms vms_;
  SegmentTable segments_;
  std::vector<uint32_t> extent_live_bytes_;
  uint64_t local_live_bytes_ = 0;

  mutable std::optional<uint64_t> checkpoint_bytes_;  // Asked for at every look for room.
  std::optional<Cursor> checkpoint_cursor_;           // Empty until the first piece has been taken.
};

}  // namespace tierswap
