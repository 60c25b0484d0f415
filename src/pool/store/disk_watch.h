// Notices that this node's disk has failed although its daemon lives on: an access hangs, no read
// succeeds, or it does not return what was written. It reads a sector now and then, so that it also
// notices on an idle node. The node owns one, and calls it from its loop.
//
// It only observes, and the fault is over as soon as the disk works again, unless it keeps coming
// back. A few bad blocks are no fault of the whole disk, and are left to the scrub.
#pragma once

#include "io/hang_watch.h"
#include "pool/store/read_back.h"
#include "pool/store/segment_store.h"
#include "pool/store/tuning.h"

namespace tierswap {

class DiskWatch {
 public:
  // `suspect` is as for ReadBack.
  DiskWatch(Loop& loop, Nvm& nvm, Journal& journal, SegmentStore& store,
            std::function<void(SegmentKey)> suspect)
      : loop_(loop),
        nvm_(nvm),
        journal_(journal),
        store_(store),
        read_back_(nvm, journal, store, std::move(suspect)) {}
  void start() { scope_.spawn(probe_loop()); }

  // What is wrong, in words that follow "its disk". Empty while the disk works.
  std::string fault() const;
  bool syncs_hang() const;
  bool reads_hang() const;
  bool is_slow_to_commit() const;   // A commit is under way, and it or the last one has taken long.
  bool was_slow_to_commit() const;  // The same, also between two commits.
  bool has_long_been_slow() const { return slow_probes_ >= tuning::kSlowDiskProbes; }

 private:
  Task<> probe_loop();
  void note_probe(bool shows_fault, bool has_failed);
  Task<bool> can_read();

  Loop& loop_;
  Nvm& nvm_;
  Journal& journal_;
  SegmentStore& store_;
  ReadBack read_back_;
  HangWatch hangs_{loop_, tuning::kDiskHangsAfter};
  std::optional<SegmentKey> last_probed_;
  uint64_t probes_ = 0;
  uint64_t slow_probes_ = 0;  // In a row.
  bool reads_fail_ = false;
  bool has_lied_ = false;      // During the present fault, or the probes that may begin one.
  bool has_relapsed_ = false;  // The present fault began soon after the last had ended.
  Time failed_at_;
  Time relapses_until_ = Time::min();
  Scope scope_;
};

}  // namespace tierswap
