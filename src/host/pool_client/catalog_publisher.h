// Keeps the pool's catalog of this shard in step with the segment table, one catalog at a time, and
// retires segments that it has shown to be empty. The rules are in journal/02-the-catalog.md.
#pragma once

#include "format/catalog.pb.h"
#include "host/pool_client/progress_recorder.h"
#include "host/pool_client/uploader.h"
#include "host/pool_client/withholding.h"
#include "io/deadline.h"

namespace tierswap {

class CatalogPublisher {
 public:
  CatalogPublisher(Loop& loop, PoolLinks& links, Uploader& uploader, SegmentTable& segments,
                   IndexWriter& index_writer, ProgressRecorder& progress);

  // Returns true once two nodes have a catalog made after this call that omits every withheld slot,
  // or false if the hold runs out.
  Task<bool> publish(Deadline hold);
  Task<bool> publish(Time deadline) { return publish({loop_.now(), deadline}); }
  // Returns once two nodes have any catalog of this epoch.
  Task<> await_first();

  // For a change to some of the VM's pages, which adds them and then calls publish().
  Withholding withhold(const VmState& vm) { return {segments_, refusals_, vm}; }

  bool has_published() const { return acknowledged_ > 0; }
  bool is_reachable() const { return links_.writable().size() >= 2; }

 private:
  Task<> keep_publishing();
  Task<> watch_nodes();
  bool choose_keepers();
  Task<Result<>> send(pb::CatalogUpdate update);
  pb::CatalogUpdate make_update(bool may_omit, std::vector<Serial>& emptied);
  void describe(Segment& segment, bool may_omit, pb::Catalog::Segment& entry);
  Task<> retire(std::vector<Serial> emptied);

  Loop& loop_;
  PoolLinks& links_;
  Uploader& uploader_;
  SegmentTable& segments_;
  IndexWriter& index_writer_;
  ProgressRecorder& progress_;
  RefusalLog refusals_;

  uint64_t made_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t acknowledged_in_full_ = 0;  // The last that omitted every withheld slot.
  Time acknowledged_at_;
  std::array<Link, 2> keepers_;
  bool keepers_have_last_ = false;
  bool stale_ = true;
  std::map<uint32_t, uint32_t> incarnations_;
  std::set<Serial> retiring_;
  AdaptiveTimeout patience_{kLeastWritePatience, kWriteTimeout};
  NoProgressTimer no_progress_timer_;
  Signal published_;
  Scope scope_;
};

}  // namespace tierswap
