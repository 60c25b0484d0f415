// Memory as a guest kernel keeps it over a swap disk: a fixed number of frames in exact LRU order.
// Page N's slot is the disk's Nth 4 KiB. The oldest frames are written out ahead of need, and stay
// taken until they are acknowledged. A clean page keeps its slot and is not written again.
//
// A slot has one write, or only trims, under way at a time, and is not read meanwhile.
#pragma once

#include <boost/intrusive/list.hpp>

#include "replay/anonymous_memory.h"
#include "replay/nbd_client.h"
#include "replay/ram.h"

namespace tierswap {

class DiskRam final : public Ram {
 public:
  struct Options {
    std::string uri;
    uint64_t bytes = 0;
    uint64_t resident_bytes = 0;
    uint64_t quota_bytes = 0;
  };

  DiskRam(const Options& options, const Contents& contents, Recorder& recorder);
  Result<> connect() { return disk_.connect(); }

  Page open(PageNo page, Op op) override;
  void free(PageRange pages) override;
  bool waited() override;
  WaitSteps explain_wait(Time from, Time until) override;
  void idle_until(Time now, Time until) override;
  bool records_traffic() const override { return true; }

 private:
  // A frame that is in neither list is on its way in or out.
  struct Frame : boost::intrusive::list_base_hook<> {
    char* bytes = nullptr;
    PageNo page = 0;
  };

  struct PageState {
    Frame* frame = nullptr;
    bool has_slot = false;
    bool needs_write = false;
    bool stored_to = false;
    bool being_written = false;
    uint8_t trims = 0;
  };

  void wait_until(WaitCause cause, const std::function<bool()>& ready);
  bool swap_in(PageNo page);
  void reclaim();
  void write_out(PageNo page);
  void release_frame(PageState& state);
  void trim(PageRange pages);

  Recorder& recorder_;
  const bool keeps_clean_slots_;  // Not if the quota has no room for them.
  AnonymousMemory memory_;
  PresentPages present_;
  std::vector<Frame> frames_;
  boost::intrusive::list<Frame> free_;
  boost::intrusive::list<Frame> by_age_;  // Oldest first.
  std::vector<PageState> pages_;
  NbdClient disk_;

  FaultCounter faults_;
  WaitSteps steps_;  // Of the wait that has yet to be explained.
  Time next_poll_{};
  Time next_scan_{};
};

}  // namespace tierswap
