// A guest's RAM as a memfd under userfaultfd. The VM's endpoint owns it; see GuestMemory for which
// threads may call it. The daemon reads the memfd without mapping it, since touching a hole that
// way would fill it.
//
// State that must outlive the daemon is in two more memfds, which the guest keeps open. The guest
// could overwrite them, so they are treated as untrusted input; the guest would harm only itself.
// Once they are damaged, no page is installed or discarded, and the guest is stopped.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "attach/memfd.h"
#include "attach/page_flags.h"
#include "attach/protocol.h"
#include "attach/userfaultfd.h"
#include "base/zeroed_array.h"
#include "format/common.pb.h"
#include "host/pager/bulk_faults.h"
#include "host/pager/fault_thread.h"
#include "host/pager/guarded_mapping.h"
#include "host/pager/linux_huge_pages.h"
#include "host/pager/page_placer.h"
#include "host/pager/page_use.h"
#include "host/pager/pager.h"
#include "host/pager/pin_finder.h"
#include "host/pager/reaped_ram.h"
#include "host/pager/remapper.h"
#include "host/pager/transits.h"
#include "host/pager/version_sum.h"
#include "io/guest_memory.h"
#include "io/linux/watch.h"

namespace tierswap {

class LinuxGuestMemory final : public GuestMemory {
 public:
  // The guest's connection, which outlives this object.
  struct Link {
    const Fd& socket;
    Watch& watch;
    std::function<void(int64_t)> on_limit;  // With the most pages that the guest may now hold.
    pid_t process = 0;                      // The guest's, if that is not the socket's peer.
  };

  // Checks all that the guest sent, and that its pager state is blank or belongs to this VM.
  static Result<std::unique_ptr<LinuxGuestMemory>> adopt(Link link, attach::Request request,
                                                         const pb::VmSpec& vm);

  ~LinuxGuestMemory() override;

  // Call it before paging. A guest that has brought no memfd for its versions gets this file for
  // them. If it has been lost, it is made again from the stored versions that are the guest's.
  Result<> keep_versions_in(const std::string& path, const SwapCache& stored);

  uint32_t pages() const override { return faults_.pages(); }
  void observe(Observer* observer) override;
  bool try_end_reports() override;
  bool is_bulk(const Fault& fault) override { return bulk_faults_.includes(fault); }
  Task<PageRange> next_free() override;
  void finish_free() override;
  std::vector<PageRange> present() override;
  bool is_present(PageNo page) const override { return holder_.is_present(page); }
  bool look_for_strays(uint32_t frames) override;
  void drop_strays() override;
  void announce(PageRange pages) override;
  Result<> install(PageNo first, ByteView contents) override {
    return fill(first, contents, false);
  }
  Result<> install_protected(PageNo first, ByteView contents) override {
    return fill(first, contents, true);
  }
  bool protect(PageRange pages) override;
  void unprotect(PageRange pages) override;
  void wake(PageRange pages) override { faults_.wake(pages); }
  bool can_evict() const override { return PinSearch::of_this_process().can_evict(); }
  std::vector<PageNo> pinned(std::span<const PageNo> pages) override;
  Bytes read(PageRange pages) const override;
  std::vector<PageNo> discard(PageRange pages) override;
  Result<uint32_t> pages_per_huge_page() const override;
  Result<> collapse(PageRange range) override;
  bool split(PageRange range) override;
  bool is_saved(PageNo page) const override;
  void set_saved(PageNo page, bool saved) override;
  void clear_saved(PageRange pages) override;
  Version noted_version(PageNo page) const override { return version(page).load(); }
  void note_version(PageNo page, Version noted) override;
  bool has_all_versions() const override { return std::atomic_ref(state().has_all_versions) != 0; }
  void note_all_versions() override { std::atomic_ref(state().has_all_versions) = 1; }
  std::optional<uint32_t> noted_limit() const override;
  void note_limit(uint32_t pages) override;
  GuestClaim noted_claim() const override { return state().claim; }
  void note_claim(GuestClaim claim) override { state().claim = claim; }
  std::vector<bool> touched(PageRange pages) const override { return use_.touched(pages); }
  void unmap(PageRange pages) override;
  bool has_accessed_bits() const override { return use_.has_accessed_bits(); }
  bool mark_idle(PageRange pages, const std::vector<bool>& which) override {
    return use_.mark_idle(pages, which);
  }
  void stamp(FaultStep step) override;
  void stop(Error reason) override;

  // Call it last, once the pager has been destroyed. It tells the guest to carry on without a
  // daemon, unless a page is swapped out after all.
  bool try_release();

  // The entitlement in the guest's hello, unless they have been changed. A change outlives the
  // daemon.
  ResidentLimits limits() const { return limits_; }
  void set_limits(ResidentLimits limits);
  bool has_attached_before() const { return has_attached_before_; }
  pid_t process() const;
  uint64_t address() const { return faults_.address(); }  // In that process.
  PagePlacer* placer() { return placer_ ? &*placer_ : nullptr; }
  uint64_t spilled_pages() const { return placer_ ? placer_->spilled_pages() : 0; }

 private:
  // The first page of the state memfd. The flags follow it.
  struct PagerState {
    VmId vm;
    uint32_t entitlement;
    uint32_t noted_limit_plus_one;
    CoreHandoff::Pinned pinned;
    uint32_t minimum;
    uint32_t maximum;
    float weight;
    GuestClaim claim;
    uint64_t has_all_versions;
    uint64_t table_id;  // Random. A file of versions that ends with it is this guest's.
    LinuxHugePages::Note collapse;
    VersionSum version_sum;  // Only while the versions are in a file.
    PagePlacer::Note placement;
  };

  using Flags = attach::PageFlags;

  LinuxGuestMemory(Link link, std::string name, std::unique_ptr<ReapedRam> ram, Userfaultfd faults,
                   GuardedMapping state);
  PagerState& state() const { return *state_.as<PagerState>(); }
  Transits& transits() const { return *state_.as<Transits>(Transits::kOffset); }
  std::atomic_ref<uint64_t> word(uint64_t Flags::* flag, PageNo page) const;
  std::atomic_ref<Version> version(PageNo page) const {
    return std::atomic_ref(versions_.as<Version>()[page]);
  }
  Result<> start_placing();
  Result<> map_versions(const Fd& file);
  void for_each_saved(const std::function<void(PageNo)>& visit) const;
  auto saved_flags() const {
    return [this](PageNo page) { return page < pages() && is_saved(page); };
  }
  uint64_t sum_of_versions(const std::function<Version(PageNo)>& version_of) const;
  Result<> check_notes();
  Result<> fill(PageNo first, ByteView contents, bool is_protected);
  bool may_be_present(PageNo page) const;
  void set_may_be_present(PageRange pages, bool value) const;
  bool may_be_whole(PageRange range) const;
  bool while_split(PageNo present, const std::function<void()>& action);
  void punch(PageRange pages);
  void zero(PageNo page);
  Result<> make_way(PageNo stray, int tries);
  bool is_guests_own(PageNo found);
  bool are_unseen(PageRange pages) const;
  bool guard();  // Against strays, by minor faults.
  bool guard_unless_leased();
  std::vector<PageRange> present_by_search();
  std::optional<std::vector<PageRange>> present_by_flags() const;
  void log_wait(const std::string& reason) const;
  // Hangs up, so that the guest attaches again. stop() does only this for `no_space`.
  void make_wait(const std::string& reason);
  void tell_guest_to_stop(const Error& reason);

  Link link_;
  std::string name_;
  std::unique_ptr<ReapedRam> ram_;
  const Fd& memory_ = ram_->file();
  Userfaultfd faults_;
  GuardedMapping state_;
  GuardedMapping versions_;  // Only saved pages are looked up, so a memfd stays sparse.
  bool has_file_of_versions_ = false;
  Fd process_;  // The guest's folder in /proc.
  PageUse use_{PageUse::Files::of(process_), faults_.address(), faults_.pages()};
  BulkFaults bulk_faults_{process_};
  std::optional<PagePlacer> placer_;  // Only on a machine with several NUMA nodes.
  LinuxHugePages huge_pages_;
  PageHolder holder_{memory_};
  // Held from finding that a range is in small pages until a hole in it keeps it so.
  std::mutex punching_;
  std::atomic<bool> is_guarded_ = false;
  std::atomic<bool> is_dropping_strays_ = false;
  Remapper remapper_{faults_};
  PinFinder pins_{memory_, punching_};
  // For each range: it was small when last checked, and this pager has not collapsed it since.
  ZeroedArray<std::atomic<bool>> seems_small_;
  ResidentLimits limits_;  // A copy that the guest cannot change once it is admitted.
  bool has_attached_before_ = false;
  std::optional<uint32_t> reported_limit_;
  mutable std::atomic<bool> has_unreadable_page_ = false;
  std::atomic<bool> stopped_ = false;
  std::optional<FaultThread> fault_thread_;
};

}  // namespace tierswap
