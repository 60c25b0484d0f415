// A guest's RAM as a memfd under userfaultfd. The daemon never maps the memfd, since touching a
// hole that way would fill it.
//
// What must outlive the daemon is in the notes, a small memfd that the guest keeps open. The guest
// could scribble on them, so they are read as its input; it would harm only itself.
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

  // Checks all that the guest sent, and that its notes are new or this VM's.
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

  // The hello's, until it is changed. A change lasts as long as the guest does.
  uint32_t resident_limit() const { return resident_limit_; }
  void set_resident_limit(uint32_t pages) { notes().resident_limit = resident_limit_ = pages; }

 private:
  using Events = std::array<uffd_msg, 16>;

  // The notes' first page. The saved marks follow it.
  struct Notes {
    VmId vm;
    // Reading a free lets the guest go on, so events are read straight into here. They are wiped
    // once their frees are carried out, and before anything is installed.
    Events inbox;
    uint32_t resident_limit;
  };

  struct Listening {
    Watch watch;
    Scope task;
  };

  LinuxGuestMemory(LinuxLoop& loop, Fd memory, Userfaultfd faults, OnStop on_stop);
  Notes& notes() const { return *notes_.as<Notes>(); }
  Task<> listen(Watch& watch);
  Task<> take_events();
  Task<> carry_out(std::span<const PageRange> frees);
  Task<> discard_aside(PageRange pages);
  void replay_inbox();
  void clear_inbox();
  void clear_marks(PageRange pages);
  void report_fault(const uffd_msg& event);

  LinuxLoop& loop_;
  Fd memory_;
  Userfaultfd faults_;
  Mapping notes_;
  Mapping accessed_;
  uint32_t resident_limit_ = 0;  // A copy that the guest cannot change once it is admitted.
  OnStop on_stop_;
  Observer* observer_ = nullptr;
  bool freeing_ = false;
  std::unique_ptr<Listening> listening_;
};

}  // namespace tierswap
