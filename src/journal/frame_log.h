// The journal's log: a sequence of commits, stored as frames in a chain of extents. It belongs to
// the journal, which reads it from its start, and then appends to it, trims it and checks it.
//
// Every frame is stored twice, at the same offset in two regions that share no block, and either
// copy is enough. The regions are the two halves of an extent, or two extents where an extent is
// a single block.
//
// Each commit is followed by an end marker: an empty frame, which the next commit overwrites.
// Damage cannot bring a marker back, so a log that ends in one has never been longer on this disk.
#pragma once

#include <map>
#include <set>

#include "base/task.h"
#include "format/frame.h"
#include "format/journal.pb.h"
#include "io/salvage.h"
#include "journal/extents.h"
#include "journal/whole_blocks.h"

namespace tierswap {

// The disk bytes that the log takes for a commit of this size, headers and both copies included.
constexpr uint64_t log_bytes_for(uint64_t payload_bytes) {
  return 2 * divide_up(payload_bytes, kFramePayloadBytes) * kSectorSize;
}

// The extents of the two regions. It names one extent twice if they are its halves.
using ExtentPair = std::array<ExtentId, 2>;

// Where a frame goes, and what it must say to belong there.
struct LogPosition {
  ExtentPair extents{};
  uint64_t offset = 0;  // Within each region.
  uint64_t commit = 1;
  uint32_t previous = 0;
};

class FrameLog {
 public:
  struct Entry {
    pb::Commit commit;
    std::vector<NvmWrite> frames;   // As they should be on disk.
    std::vector<ExtentPair> added;  // What the chain grows by.
    LogPosition end;
  };

  FrameLog(Nvm& nvm, Extents& extents) : nvm_(nvm), extents_(extents) {}

  // How many extents the log grows by at a time.
  uint32_t extents_per_step() const { return extents_.bytes() % (2 * kBlockSize) == 0 ? 1 : 2; }
  // Where the log of a new disk starts.
  LogPosition origin() const {
    return {.extents = {ExtentId{0}, ExtentId{extents_per_step() - 1}}};
  }

  void start_at(LogPosition start, uint64_t key);
  // The commit at `position`, or nothing if neither copy has one of its frames. Writes nothing.
  // Fails if the device answers no reads at all.
  Task<Result<std::optional<Entry>>> read(LogPosition position);
  // Makes the next commit that was read part of the log.
  void accept(const Entry& entry);

  // These describe the read that found nothing. Only one commit is written at a time, so a frame
  // of any commit proves that all earlier ones were durable.
  uint64_t commits_proved_durable() const;
  // How many of the missing frame's two copies could not be read.
  int unreadable_copies_at_end() const { return unreadable_copies_at_end_; }
  bool end_is_marked() const { return end_is_marked_; }

  // For a log that another process is still writing. Reading goes on from end(), and whatever has
  // been seen from that block on is forgotten.
  void pause_reading();
  void end_reading();
  // The whole blocks in which a copy was bad, as they should be.
  std::vector<NvmWrite> take_repairs();

  // Reads the next few frames from the device, up to the end of that commit, and moves `position`
  // past them. Returns whether both copies have them all.
  Task<bool> check_frames(LogPosition& position, uint64_t last_commit) const;
  Task<bool> is_readable_at(LogPosition position) const;  // In both copies.

  // Adds the commit's frames and an end marker to `writes`, and the earlier frames of their first
  // block to `surroundings`. Fails if the disk has no extent left.
  Result<> append(const pb::Commit& commit, std::vector<NvmWrite>& writes,
                  std::vector<Surroundings>& surroundings);
  // Forgets what lies before `start`, and returns the extents that held it.
  std::vector<ExtentId> trim(LogPosition start);
  // The same during a replay that began before the log was trimmed. Only the extents that remain
  // are claimed afterwards, or repaired.
  void forget_before(LogPosition start);

  LogPosition end() const { return end_; }
  uint32_t extent_count() const { return chain_.size() * extents_per_step(); }

 private:
  // One region as it was read, with the frames that it lacked filled in from the other.
  struct Region {
    uint64_t offset = 0;
    Salvaged read;
    std::set<uint64_t> bad_blocks;  // Their offsets within it.
  };
  struct Repair {
    NvmWrite block;
    uint64_t commit = 0;  // Of its last frame, or the largest number if that has not been read.
  };

  uint64_t region_bytes() const { return extents_.bytes() * extents_per_step() / 2; }
  uint64_t region_offset(ExtentPair extents, size_t copy) const;
  void place(const Frame& frame, ByteView encoded, LogPosition& position,
             std::vector<NvmWrite>& writes) const;
  void advance(const Frame& frame, ByteView encoded, LogPosition& position) const;
  bool belongs_at(const Frame& frame, LogPosition position) const;
  bool has_end_marker(const Region& region, LogPosition position) const;
  bool has_end_marker(LogPosition position) const;
  void note_frames(const std::vector<NvmWrite>& frames);
  void extend_to(ExtentPair extents);
  std::optional<ExtentPair> take_extents();
  Task<Result<>> load(LogPosition position);
  Task<Result<Salvaged>> read_region(uint64_t offset);
  void read_ahead();
  void unload();
  std::optional<Frame> read_frame(Entry& entry);
  Task<Result<std::optional<Frame>>> read_frame_again(Entry& entry);
  std::optional<Frame> take_frame(ByteView encoded, Entry& entry);
  void mend(uint64_t offset, ByteView encoded);
  void add_repair(const Region& region, uint64_t block, uint64_t commit);

  Nvm& nvm_;
  Extents& extents_;
  uint64_t key_ = 0;
  std::deque<ExtentPair> chain_;
  LogPosition end_;
  Bytes last_block_;  // What lies before `end_` in its block.

  // While reading.
  std::optional<ExtentPair> loaded_;
  std::array<Region, 2> regions_;
  std::map<uint64_t, Future<Result<Bytes>>> reads_ahead_;  // By their offsets.
  uint64_t last_sought_ = 0;
  uint64_t last_commit_seen_ = 0;
  int unreadable_copies_at_end_ = 0;
  bool end_is_marked_ = false;
  std::vector<Repair> repairs_;
};

}  // namespace tierswap
