// Makes a node's state durable. It divides the NVM into extents, hands some out for data, and keeps
// a log of changes to the state in others. Changes and the data that they describe are committed
// together, in groups. From time to time it writes a checkpoint of the whole state and drops the
// older log, so the time to restart depends on the size of the state and not of the data.
//
// One sync makes a commit durable. It is *sealed* once the superblock counts it, which proves to a
// replay that it was synced, and so that bad bytes in it are damage and not a torn write. The seal
// normally rides with the next commit, or follows after a moment of rest. Until then that proof is
// the rollback marker, or another node's record of the commit: see note_synced(). A commit that
// must do without both is sealed at once, with a second sync.
//
// Each host shard and each pool node owns one journal, and calls it only from its loop.
//
// Invariants: a change is applied to the state only once it is durable, in the order of appending,
// and by the same call as in a replay. A commit survives a crash whole, data included, or not at
// all. No damage undoes a commit that is proved to have been synced. Only one commit is written at
// a time. A failed write halts the node. No write rests on an unchecked read. No single bad block
// loses any of the log. Worse damage is taken neither for the end of the log nor for an old disk:
// see "The journal" in docs/formats.md.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/task.h"
#include "io/machine.h"
#include "io/signal.h"
#include "journal/batch.h"
#include "journal/frame_log.h"
#include "journal/group_commit_delay.h"
#include "journal/running_marks.h"

namespace tierswap {

// What a journal keeps durable.
class Journaled {
 public:
  virtual ~Journaled() = default;

  virtual void apply(ByteView change) = 0;

  // A replay begins with loading, during which the state may put changes off and nobody reads it.
  virtual void begin_loading() {}
  // Returns once the changes that are put off come to about this many bytes, or to exactly none.
  // checkpoint_bytes() need not count those.
  virtual Task<> await_loading(uint64_t /*max_bytes*/) { co_return; }
  // By then the checkpoint that the replay started at is complete. It may be called again.
  virtual Task<> end_loading() { co_return; }
  // Called after that, before the changes of each commit. The replay has two such commits at most.
  virtual void begin_replayed_commit() {}

  // A checkpoint is a series of changes that rebuild the state from nothing. It is written a piece
  // at a time while other changes go on, and a replay may start at its first piece. So apply() must
  // accept a change to something whose piece is still to come, and a piece that it already knows.
  virtual void begin_checkpoint() = 0;
  virtual std::optional<Bytes> next_checkpoint_piece() = 0;
  // Called during a replay with the last piece of an unfinished checkpoint, which should continue
  // after it. Continuing from an earlier point is correct too, but takes more log space.
  virtual void resume_checkpoint(ByteView /*piece*/) {}
  // An upper bound on a checkpoint's size. Space for the log is reserved in proportion to it.
  virtual uint64_t checkpoint_bytes() const = 0;
};

class Journal {
 public:
  struct Options {
    std::string label;          // Whose disk this is. Another's is refused.
    uint64_t extent_bytes = 0;  // Whole blocks.
    // Limits the space that the log takes beyond two checkpoints, at the price of checkpointing a
    // large state more often. The owner must then keep each commit within this size.
    uint64_t max_spare_bytes = UINT64_MAX;
    // Accept a disk that has become larger. It keeps the size of its extents, so the owner must
    // read extent_bytes() only after open().
    bool may_grow = false;
    uint32_t max_extents = UINT32_MAX;  // That the owner can name. A disk with more is refused.
    // The owner acknowledges data that must outlast a reboot only once another node has recorded
    // the commit, and passes that record to note_synced(). Otherwise data is sealed at once.
    bool is_witnessed = false;
  };

  Journal(Machine machine, Journaled& state, Options options);

  // Optional, before open(): replays the log while another process is still appending to it, and
  // returns once it has caught up. It writes nothing. It fails for a disk that open() would refuse
  // or that is behind the rollback marker, and with `conflict` if the writer has overtaken it.
  //
  // When that process has ended, open() replays only the rest. If that fails, or after `conflict`,
  // the disk may still be good, so try again with a new journal.
  Task<Result<>> follow();
  // After follow(): the last two commits, which it has read and not applied.
  const std::vector<pb::Commit>& unapplied_commits() const { return unapplied_commits_; }

  // A node starts with these four calls, in this order. Only the last one writes to the disk.
  //
  // Replays the log into the state; a blank disk gives the counter {0, 0}. Fails on a disk of
  // another node, size or format, or whose log is beyond repair.
  Task<Result<>> open();
  // Tells the journal that another node has heard of this commit, so it was once synced. If the
  // replay dropped it for bad data, it is applied after all. Fails if the log lacks the commit and
  // damage could be the reason. So if this succeeds and counter() is still behind, the disk is
  // proved old or empty.
  Result<> note_synced(CommitCounter counter);
  // Until start(): whether the log ends in an incomplete commit, which is torn or else damaged.
  bool drops_last_commit() const { return torn_commit_ || !log_.end_is_marked(); }
  // The owner claims each extent that its state uses.
  void claim(ExtentId extent);
  // Repairs the log, makes what was replayed durable, and frees the extents that nobody claimed.
  Task<Result<>> start();

  // Puts the incarnation into the commit counter, in the same commit as the changes appended with
  // it. Nothing is committed before the first call, or an old disk's counter could catch up with
  // the recorded one unnoticed.
  void set_incarnation(uint32_t incarnation);
  CommitCounter counter() const { return counter_; }
  // Whether the rollback marker was written for this disk or a copy, in its present incarnation.
  // Any other can show that the disk is old, but says nothing of what has followed its last commit.
  bool has_own_marker() const;
  void write_marker();  // As each commit does.
  // For a node that halts as soon as this returns. The marker may be the only proof of the last
  // commit, so that is sealed first, and so is any commit that is acknowledged meanwhile.
  Task<> erase_marker();
  // After start(). Fails if the device is no longer the disk that it has been writing to. A
  // copy of that disk from this run is found out if it undoes a write that closely followed a
  // check.
  Task<Result<>> check_disk();
  // The counters of the next commits say that nothing has changed since this one, also after a
  // restart. An empty counter ends that, no later than the commit that is being appended to.
  void set_unchanged_since(CommitCounter counter) { unchanged_since_ = counter; }

  // These join the next commit, which starts when someone waits for it, or else in a few
  // milliseconds.
  void append(ByteView change);
  void write(uint64_t offset, ByteView data);  // From the start of a sector.
  void write(GapWrite into_gap);
  // Takes whole sectors without copying them. `sum` is their checksum().
  void write_summed(NvmWrite sectors, uint64_t sum);
  // Whoever writes sectors of a block that has live bytes in others must hand those in as well.
  void surround(Surroundings known) { next_.surroundings.push_back(std::move(known)); }
  // The next commit is sealed before it is applied, since no other node may hear of it.
  void seal_at_once() { next_.is_sealed_at_once = true; }
  // For an owner that gathers small changes into one: `append_pending` is called once, just before
  // the next commit starts. It replaces any earlier callback.
  void append_later(Callback append_pending);
  // Returns once everything appended so far is durable and applied. Waiters resume in order, before
  // any later commit is applied.
  Future<> durable();
  // A guest waits for a read, so small commits should be delayed; see GroupCommitDelay.
  void note_read() { commit_delay_.note_read(machine_.loop.now()); }
  uint64_t commits_begun() const { return commits_begun_; }
  Duration last_commit_time() const { return last_commit_time_; }  // Of its writes and its syncs.
  Duration last_seal_time() const { return last_seal_time_; }  // Of a sync that carried no data.
  Time persisting_since() const { return persisting_since_; }  // kNever while it writes nothing.

  // While this holds, callers that can wait should not append. No change is refused, but a commit
  // that does not fit the log's reserve waits for a whole checkpoint.
  bool next_commit_is_full() const { return next_.change_bytes >= full_commit_bytes(); }
  // Fewer extents are free than the log needs in reserve, so the state should not grow for now.
  bool reserve_is_short() const { return extents_.free_count() < reserved_extents(); }
  // What a state of this size adds to the bytes that the log uses or reserves.
  static uint64_t room_for_state(uint64_t checkpoint_bytes, uint64_t max_spare_bytes = UINT64_MAX);

  // Fails when only the log's own reserve is left.
  std::optional<ExtentId> allocate();
  // For an extent that the applied state no longer uses. It is free a commit later.
  void release(ExtentId extent);
  void set_aside(uint32_t extents) {
    set_aside_ = extents;
  }  // So many of the owner's hold no data.
  void on_extents_freed(std::function<void()> callback);

  uint64_t offset_of(ExtentId extent) const { return extents_.offset_of(extent); }
  uint64_t extent_bytes() const { return extents_.bytes(); }
  uint32_t extent_count() const { return extents_.count(); }
  uint32_t free_extents() const;  // Those that allocate() would give.
  uint32_t data_extents() const;  // All but the log's and its reserve.
  uint64_t log_bytes() const { return log_.extent_count() * extent_bytes(); }
  uint64_t written_bytes() const { return written_bytes_; }  // In sectors, not whole blocks.

 private:
  // The last two commits that have been read, and are not applied yet.
  struct Tail {
    CommitCounter counter() const;

    std::optional<FrameLog::Entry> previous;
    std::optional<FrameLog::Entry> last;
  };

  // replay.cc
  Task<Result<>> read_layout();
  void begin_replay();
  Task<Result<Tail>> replay_up_to_tail();
  Result<> check_end(const Tail& tail);
  uint64_t commits_proved_durable() const;
  Result<> check_followed(const Tail& tail, CommitCounter marker);
  Task<Result<>> replay_after_following();
  Task<Result<>> replay();
  bool may_be_lost_to_damage(CommitCounter counter) const;
  std::unexpected<Error> refuse_broken_log(std::string_view finding) const;
  Task<Result<>> repair_and_sync();
  Task<Result<bool>> has_whole_data(const pb::Commit& commit);
  Task<> load(const FrameLog::Entry& entry, bool ends_loading);
  void accept(const FrameLog::Entry& entry);
  void accept_pieces(const FrameLog::Entry& entry);
  void accept_changes(const pb::Commit& commit);
  void follow_checkpoint(const pb::Commit& commit);

  // journal.cc
  std::vector<NvmWrite> start_marks() const;
  Task<> commit_loop();
  Task<> await_work();
  Task<> await_more_waiters();
  bool needs_extents_back() const;
  Task<> lay_out_gap_writes(Batch& batch);
  Task<> commit(Batch batch);
  Task<> persist_seal(uint64_t commits);
  Task<> persist(std::vector<NvmWrite> writes, std::vector<Surroundings> surroundings = {});
  void note_work();
  void add_checkpoint_pieces(pb::Commit& commit, uint64_t wanted);
  bool superblock_allows(CommitCounter counter) const;
  bool must_seal_at_once(const Batch& batch) const;
  std::vector<NvmWrite> seal(uint64_t commits, bool is_with_next_commit = false);
  LogPosition log_start() const;
  void set_log_start(LogPosition start);
  Task<> restart_log_at(LogPosition start);

  // log_scrub.cc
  Task<> scrub_loop();
  Task<bool> has_damaged_log();

  // log_space.cc
  void advance_checkpoint(pb::Commit& commit);
  Task<> make_room(const pb::Commit& waiting);
  bool can_checkpoint_after(const pb::Commit& commit) const;
  void apply_changes(const pb::Commit& commit);
  uint64_t checkpoint_bytes_left() const;  // An upper bound. If none is under way, all of it.
  uint64_t full_commit_bytes() const;
  uint32_t extents_before_checkpoint() const;
  uint32_t log_budget() const;
  uint32_t reserved_extents() const { return log_budget() - log_.extent_count(); }

  Machine machine_;
  Journaled& state_;
  uint64_t max_spare_bytes_;
  bool may_grow_;
  uint32_t max_extents_;
  bool is_witnessed_;
  uint32_t set_aside_ = 0;
  Extents extents_;
  FrameLog log_;
  pb::Superblock superblock_;
  Bytes start_mark_;
  RunningMarks running_marks_{machine_.loop, machine_.nvm};

  CommitCounter counter_;
  CommitCounter unchanged_since_;
  std::optional<uint32_t> incarnation_;
  Batch next_;
  BlockBuffer gap_blocks_;  // It is kept while one commit follows another.
  Callback append_pending_;
  bool has_work_ = false;
  uint64_t commits_begun_ = 0;
  Duration last_commit_time_{};
  Duration last_seal_time_{};
  Time persisting_since_ = kNever;
  GroupCommitDelay commit_delay_;
  bool wants_checkpoint_ = false;  // However short the log is.
  std::optional<LogPosition> checkpoint_start_;
  uint64_t max_checkpoint_bytes_left_ = 0;
  std::optional<LogPosition>
      whole_checkpoint_start_;  // Of the last checkpoint that the replay found complete.
  std::optional<FrameLog::Entry> torn_commit_;  // Dropped for bad data, but kept until start().
  std::optional<pb::Superblock> followed_;      // As follow() found it.
  std::vector<pb::Commit> unapplied_commits_;
  std::vector<ExtentId> last_written_;
  uint64_t written_bytes_ = 0;
  std::function<void()> on_extents_freed_;
  uint64_t sealed_commits_ = 0;  // As the disk is known to have it.
  bool is_halting_ = false;
  Signal wake_;
  Signal sealed_{machine_.loop};
  Scope scope_;
};

}  // namespace tierswap
