// A guest's RAM as a memfd under userfaultfd. The VM's endpoint and its pager share it; see
// GuestMemory for which threads may call it. The daemon never maps the memfd, since touching a hole
// that way would fill it.
//
// State that must outlive the daemon is in a second, small memfd, which the guest keeps open. The
// guest could overwrite it, so it is treated as untrusted input; the guest would harm only itself.
#pragma once

#include <functional>
#include <memory>

#include "attach/memfd.h"
#include "attach/protocol.h"
#include "attach/userfaultfd.h"
#include "io/guest_memory.h"
#include "io/linux/watch.h"

namespace tierswap {

class LinuxGuestMemory final : public GuestMemory {
 public:
  using OnStop = std::function<void(const Error&)>;

  // Checks all that the guest sent, and that its pager state is blank or belongs to this VM.
  static Result<std::shared_ptr<LinuxGuestMemory>> adopt(LinuxLoop& loop, attach::Request request,
                                                         VmId vm, OnStop on_stop);

  ~LinuxGuestMemory() override;

  uint32_t pages() const override { return faults_.pages(); }
  void observe(Observer* observer) override;
  std::vector<PageRange> present() const override;
  bool is_present(PageNo page) const override;
  Result<uint32_t> install(PageNo first, ByteView contents) override;
  bool protect(PageRange pages) override { return faults_.set_protected(pages, true); }
  bool unprotect(PageRange pages) override { return faults_.set_protected(pages, false); }
  void wake(PageRange pages) override { faults_.wake(pages); }
  Bytes read(PageRange pages) const override;
  void discard(PageRange pages) override;
  bool is_saved(PageNo page) const override;
  void set_saved(PageNo page, bool saved) override;
  bool has_accessed_bits() const override { return !accessed_.bytes().empty(); }
  bool take_accessed(PageNo page) override;
  void stop(Error reason) override;

  // The limit in the guest's hello, unless it has been changed. A change outlives the daemon.
  uint32_t resident_limit() const { return resident_limit_; }
  void set_resident_limit(uint32_t pages) { state().resident_limit = resident_limit_ = pages; }

 private:
  using Events = std::array<uffd_msg, 16>;

  // The first page of the state memfd. The saved bits follow it.
  struct PagerState {
    VmId vm;
    // Reading a free's event lets the guest continue, so events are read straight into here, where
    // they survive a crash. They are erased once the frees are applied, before any install.
    Events inbox;
    uint32_t resident_limit;
  };

  struct EventReader {
    Watch watch;
    Scope task;
  };

  LinuxGuestMemory(LinuxLoop& loop, Fd memory, Userfaultfd faults, OnStop on_stop);
  PagerState& state() const { return *state_.as<PagerState>(); }
  Task<> event_loop(Watch& watch);
  Task<> read_events();
  Task<> apply_frees(std::span<const PageRange> frees);
  Task<> discard_on_thread(PageRange pages);
  void replay_inbox();
  void clear_inbox();
  void clear_saved_bits(PageRange pages);
  void report_fault(const uffd_msg& event);

  LinuxLoop& loop_;
  Fd memory_;
  Userfaultfd faults_;
  Mapping state_;
  Mapping accessed_;
  uint32_t resident_limit_ = 0;  // A copy that the guest cannot change once it is admitted.
  OnStop on_stop_;
  Observer* observer_ = nullptr;
  bool freeing_ = false;
  std::unique_ptr<EventReader> reader_;
};

}  // namespace tierswap
