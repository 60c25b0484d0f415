// Sits between a front end and a VM's swap space, checks every answer against the VM's model, and
// ends the simulation on a wrong one. It adds no wait, so the front end meets the same races as
// without it. A Tenant owns it for as long as one daemon serves the VM.
#pragma once

#include <map>

#include "host/swap/backend.h"
#include "io/loop.h"
#include "sim/vm_model.h"

namespace tierswap::sim {

class CheckedSpace final : public SwapSpace, DirectReader, BatchWriter, SwapCache, Backpressure {
 public:
  CheckedSpace(Loop& loop, const VmBackends& vm, VmModel& model)
      : loop_(loop), vm_(vm), space_(vm.space()), model_(model) {}
  ~CheckedSpace() override;

  // The shard's, with this object in front of each part that takes a page number.
  MemoryBackend memory_backend() {
    return {*this,
            *this,
            *this,
            *this,
            *this,
            vm_.memory.budget,
            vm_.memory.window,
            vm_.memory.throttle,
            vm_.memory.policy,
            vm_.memory.metrics};
  }

  Lease& lease() const { return vm_.disk.lease; }

  // For a script that plays somebody other than the VM's own guest.
  MemoryBackend unchecked() const { return vm_.memory; }

  Task<Result<SwappedIn>> swap_in(PageNo page, Need need) override;
  Task<Result<>> swap_out(PageNo page, PackedPage contents, Time deadline) override;
  SealedPage seal(PageNo page, PackedPage contents, uint32_t salt) override;
  std::vector<SealedPage> seal_batch(std::span<const PageToSeal> pages, uint32_t salt) override;
  Task<Result<size_t>> swap_out(std::span<const SealedPage> pages, Time deadline) override;
  Task<Result<>> free(PageRange pages, Time deadline) override;
  void prefetch(PageNo page);
  void consider_keeping(PageCopy read);
  bool is_zero(PageNo page) const override;
  PageCopy locate(PageNo page) override;
  AwaitRecord ask_pool(const PageCopy& copy) override;
  void consider_promoting(PageNo page, const PackedPage& contents) override;
  void read_here(std::span<PageCopy> copies, Callback meanwhile) override;
  void note_swap_in(PageNo page, Need need, Tier from, Duration took) override;
  Task<> choose_pages(SavedVersions saved) override;
  bool has_surplus() const override { return vm_.memory.cache.has_surplus(); }
  bool accept_guest(GuestClaim noted) override;
  GuestClaim claim() const override { return vm_.memory.cache.claim(); }
  void note_guest_checks_versions() override;
  bool may_be_on_wrong_disk() const override { return vm_.memory.cache.may_be_on_wrong_disk(); }
  void note_detached() override;
  Task<> await_detached() override { return vm_.memory.cache.await_detached(); }
  Version version_of(PageNo page) const override;
  void note_resident(PageNo page, Need need) override;
  void note_evicting(PageNo page) override;
  void check_local_copies(std::span<PageCopy> copies) override;
  Task<std::optional<PackedPage>> check_pool_copy(PageNo page, Version version) override {
    return vm_.memory.cache.check_pool_copy(model_.in_vm(page), version);
  }
  bool swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) override;

  const pb::VmSpec& spec() const override { return space_.spec(); }
  uint64_t used_pages() const override { return space_.used_pages(); }
  bool is_stored(PageNo page) const override { return space_.is_stored(model_.in_vm(page)); }
  bool is_unreachable(PageNo page) const override {
    return vm_.memory.backpressure.is_unreachable(model_.in_vm(page));
  }
  bool is_readable(PageNo page) const override {
    return vm_.memory.backpressure.is_readable(model_.in_vm(page));
  }
  bool is_in_pool(PageNo page) const override {
    return vm_.memory.backpressure.is_in_pool(model_.in_vm(page));
  }
  bool is_out_of_space() const override { return vm_.memory.backpressure.is_out_of_space(); }
  bool is_overloaded() const override { return vm_.memory.backpressure.is_overloaded(); }
  void record_as_memory() override { space_.record_as_memory(); }
  std::optional<uint32_t> holder_user() const override { return space_.holder_user(); }
  void record_holder_user(std::optional<uint32_t> user) override {
    space_.record_holder_user(user);
  }

  // Whether faults have destroyed the page for good, so that a swap-in may fail.
  bool is_destroyed(PageNo page) const;

 private:
  class Write;

  PageModel::Ticket begin_change(PageNo page, ContentId content);
  std::string name_of(PageNo page) const;
  uint64_t quota_pages() const;  // The one in force, which must be one that the model allows.
  void judge_quota() const;
  void judge_read(PageNo page, const PackedPage& contents);
  bool was_misread(PageNo page, Misreads before) const;
  Code code_for_damage() const { return spec().is_memory() ? Code::corrupt : Code::lost; }
  void judge_loss(PageNo page, const Error& error);
  void judge_refusal(PageNo page, const Error& error, Duration timeout);

  Loop& loop_;
  VmBackends vm_;
  SwapSpace& space_;
  VmModel& model_;
  // While a page is resident in the guest, the host may or may not drop its swap-cache copy. The
  // model records that as a change to zeros that is never acknowledged.
  std::map<PageNo, PageModel::Ticket> resident_;
  std::map<PageNo, PackedPage> last_in_batch_;  // Since a batch may leave out the contents.
};

}  // namespace tierswap::sim
