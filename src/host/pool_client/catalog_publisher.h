// Keeps the pool's catalog of this shard in step with the segment table, one catalog at a time, and
// retires each segment once a catalog has shown it to be empty. A catalog is stored on two pool
// nodes, its replicas, and counts as stored only once it has a third record (floor_recorder.h). The
// rules are in journal/002-the-catalog.md. The publisher belongs to the shard's loop.
//
// A memory guest's pages change first, and their dead slots are reported later, in batches. Every
// catalog leaves out all slots that have died so far, so none lists two versions of a page, or the
// pages of two guests of a VM.
#pragma once

#include "format/catalog_digest.h"
#include "format/catalog_update.h"
#include "host/pool_client/floor_recorder.h"
#include "host/pool_client/progress_recorder.h"
#include "host/pool_client/tuning.h"
#include "host/pool_client/uploader.h"
#include "host/pool_client/withholding.h"
#include "io/deadline.h"
#include "io/rollback_marker.h"

namespace tierswap {

class CatalogPublisher {
 public:
  CatalogPublisher(Loop& loop, PoolLinks& links, Uploader& uploader, Index& index,
                   IndexWriter& index_writer, ProgressRecorder& progress,
                   RollbackMarker::Unlisted& unlisted, uint32_t part_segments);

  // Returns true once two nodes have a catalog made after this call that omits every withheld slot,
  // or false if no catalog could be stored by the deadline.
  Task<bool> publish(Deadline deadline, CatalogNeed need = CatalogNeed::third_record);
  Task<bool> publish(Time give_up_at) { return publish({loop_.now(), give_up_at}); }
  // Returns once two nodes have any catalog of this epoch.
  Task<> await_first();

  // For a change to some of the VM's pages, which adds them and then calls publish().
  Withholding withhold(Index& index, VmId vm) { return {index, refusals_, withholdings_, vm}; }
  // How many of the VM's pool pages a recovery might not find, because of changes to them.
  uint64_t unlisted_pages(const VmState& vm) const;
  // An upper bound on those that the last catalog of an earlier run has left out, until this run
  // has stored one. The rollback marker keeps it, and without that it may be any number.
  uint64_t unconfirmed_pages(VmId vm) const;

  // An upper bound on the pages that a recovery would find for a memory VM, dead ones included.
  uint64_t listed_pages(VmId vm) const;

  // Has the next catalogs list a departing page's copy.
  void list(Departure& departure, PageEntry copy);
  // Cancels a departure. Returns whether a recovery might still find its copy, which is so until
  // publish() has succeeded.
  bool unlist(Departure& departure, CatalogNeed need = CatalogNeed::third_record);

  // Whether the last attempt to store a catalog has failed, and not just by being later than usual.
  // Nodes may take segments all the same.
  bool is_failing() const { return failures_in_a_row_ > 0 && !is_only_late(); }
  bool has_published() const { return acknowledged_ > 0; }
  // Whether a segment that the table lacks, or has as empty, may be deleted. After a recovery none
  // may, until a change is recorded: the disk that was taken for lost may point into it.
  bool may_delete() const { return has_published() && !spares_lost_disk_; }
  // Meanwhile only those below the horizon of the catalog that the recovery went by may be.
  Serial inherited_horizon;
  void spare_nothing() { spares_lost_disk_ = false; }
  // The same without a recovery, for a disk that may be a copy of one that is still needed.
  void spare_until_first_change();
  bool is_sparing() const { return spares_lost_disk_ && index_writer_.is_unchanged(); }
  bool is_reachable() const { return links_.writable().size() >= 2 && !lacks_third_record_; }
  // Whether two nodes take catalogs, and the last one could get no third record.
  bool lacks_third_record() const { return links_.writable().size() >= 2 && lacks_third_record_; }
  const FloorRecorder& floor() const { return floor_; }

 private:
  // Whether the nodes answer pings, and the last attempt was given up before the longest timeout.
  // The pool may then just have turned slow, which is no reason to refuse anything.
  bool is_only_late() const;
  Task<> publish_loop();
  Task<> await_due();
  Task<> watch_incarnations();
  Task<> await_first_change();
  void note_unlisted();
  void count_listed_pages();
  bool choose_replicas();
  Task<Result<>> send(pb::CatalogUpdate update);
  Task<pb::Reply> while_replicas_respond(Task<pb::Reply> call);
  void note_stored(bool may_omit);
  void note_failed(const Error& error);
  pb::CatalogUpdate make_update(bool may_omit);
  void describe(Segment& segment, bool may_omit, pb::Catalog::Segment& entry);
  Task<> retire(std::vector<Serial> emptied);

  Loop& loop_;
  PoolLinks& links_;
  Uploader& uploader_;
  Index& index_;
  SegmentTable& segments_;
  IndexWriter& index_writer_;
  ProgressRecorder& progress_;
  RefusalLog refusals_;
  Withholding::Active withholdings_;
  RollbackMarker::Unlisted& unlisted_;
  RollbackMarker::Unlisted inherited_unlisted_ = unlisted_;  // None, once a catalog is stored.
  FloorRecorder floor_;
  const uint32_t part_segments_;
  CatalogHistory history_;
  SentEntries sent_;

  uint64_t made_ = 0;  // Each part takes a number, and the catalog has that of its last part.
  uint64_t acknowledged_ = 0;
  uint64_t acknowledged_in_full_ = 0;      // The last that omitted every withheld slot.
  uint64_t stored_on_pair_ = 0;            // The last, with or without a third record.
  std::map<VmId, uint64_t> listed_pages_;  // The most in that one, or in any later.
  std::map<VmId, uint64_t> listed_in_last_made_;
  Time answered_at_;
  std::array<Link, 2> replicas_;
  bool replicas_have_last_ = false;  // They stored the last update.
  CatalogCursor cursor_;             // What both of them have.
  std::map<PoolNodeId, Serial> last_stored_on_;
  std::set<Serial> yet_to_omit_;  // Segments with a withheld slot that is still listed.
  std::vector<Serial> emptied_;   // Those that the catalog on its way shows to be empty.
  bool is_publish_due_ = true;
  std::map<uint32_t, uint32_t> incarnations_;
  std::set<Serial> retiring_;
  bool spares_lost_disk_ = index_writer_.is_stand_in();
  uint64_t failures_in_a_row_ = 0;
  bool was_cut_short_ = false;  // The last attempt.
  bool lacks_third_record_ = false;
  AdaptiveTimeout timeout_{tuning::kMinPoolWriteHedgeDelay, tuning::kPoolWriteTimeout};
  NoProgressTimer no_progress_timer_;
  Signal published_;
  Scope scope_;
};

}  // namespace tierswap
