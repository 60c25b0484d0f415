// The local NVM tier: records appended to extents, which go back to the journal once nothing in
// them is live. An extent is open, then closed when its last record has been applied, then free.
//
// A record that cannot be read stays where it is, since it may read right later. Once nothing else
// in its extent is live, the extent is opened again, and new records go around the damaged ones.
#pragma once

#include <algorithm>
#include <deque>
#include <random>

#include "host/index/index_writer.h"
#include "host/store/wait_queue.h"
#include "io/deadline.h"

namespace tierswap {

// A few hundred extents at least, so that reserves and open extents are a small part of the tier.
inline uint64_t host_extent_bytes(uint64_t nvm_bytes) {
  return std::clamp(std::bit_floor(nvm_bytes / 256), 16 * kKiB, 2 * kMiB);
}

// Enough for the largest commit. Guests' changes wait once a commit is full. Beyond that come only
// the records of the extents that are being cleaned, and those of one compacted segment.
inline uint64_t host_spare_log_bytes(uint64_t nvm_bytes) { return nvm_bytes / 16; }

class LocalLog {
 public:
  // Records that outlived a cleaning tend to live on, so they are kept apart from new ones.
  enum class Stream : uint8_t { fresh, survivors };

  struct Extent {
    ExtentId id{};
    uint32_t written_bytes = 0;
    uint32_t skipped_bytes = 0;  // Of those, the ones that were left alone around damaged records.
    uint32_t records = 0;
    uint64_t close_sequence = 0;
    std::vector<PageRef> sample;  // Of the pages written here, for judging it without a read.
  };

  LocalLog(Machine machine, Journal& journal, Index& index, IndexWriter& index_writer);
  // After the replay, and before the journal starts.
  void claim_extents();

  // Stages the record as the page's new place. False, and nothing changed, if there is no room.
  bool append(Stream stream, VmState& vm, PageNo page, Version version, ByteView record);
  // False once the hold has run out. Otherwise there may be room now.
  Task<bool> wait_for_room(VmId vm, Deadline hold);
  // Of new room. The cleaner reports to it.
  NoProgressTimer& no_progress_timer() { return no_progress_timer_; }

  // For a closed extent in which only these records are live. False, and nothing changed, if they
  // leave too little room.
  Task<bool> reuse_around(ExtentId id, std::vector<PageLocation> damaged);

  Future<Result<Bytes>> read(PageLocation place);
  Task<Bytes> read(ExtentId extent);

  const std::vector<Extent>& closed() const { return closed_; }
  bool is_closed(ExtentId id) const { return positions_.contains(id); }
  // Closed, or about to be.
  bool has_full_extents() const {
    return extents_taken_ >
           std::ssize(reusable_) + std::ranges::count_if(heads_, &std::optional<Head>::has_value);
  }
  // Counts the extents closed since, from one.
  uint64_t age(uint64_t close_sequence) const { return closings_ - close_sequence; }
  uint64_t nvm_bytes() const { return nvm_.size(); }
  uint32_t extent_bytes() const { return journal_.extent_bytes(); }
  // What new records may fill. It shrinks as the index grows, at times to below what is there.
  uint64_t capacity_bytes() const;
  // The capacity, or the extents that records have taken if those are more.
  uint64_t room_bytes() const;
  // The share of the capacity that live records take.
  double occupancy() const;
  // How many extents must be freed to have the usual headroom again.
  uint32_t shortfall() const;
  bool has_waiting_writers() const { return !writers_.empty(); }
  // Whether the survivors of one more extent are sure to fit.
  bool can_clean() const { return journal_.free_extents() > 0 || !reusable_.empty(); }
  bool is_down_to_reserve() const;
  // Notified when the shortfall may have grown.
  Signal& filled() { return filled_; }

 private:
  struct Gap {
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  struct Head {
    // Moves on to the first gap that has room for the record, if there is one.
    bool seek_room(uint32_t length);
    uint32_t room_bytes() const;

    Extent extent;
    std::deque<Gap> gaps;  // Where records may go: the whole extent, unless it has damaged ones.
    uint64_t commit = 0;   // The one that its last record joined.
  };

  bool make_room(Stream stream, uint32_t length);
  std::optional<Head> open_extent();
  uint32_t spare_extents() const;
  bool has_fresh_room() const;
  void note_record(Extent& extent, PageRef page);
  Task<> close(Extent extent);
  void add_closed(Extent extent);
  void remove_closed(ExtentId id);
  void free_if_closed(ExtentId id);

  Loop& loop_;
  Nvm& nvm_;
  Journal& journal_;
  Index& index_;
  IndexWriter& index_writer_;
  std::array<std::optional<Head>, 2> heads_;
  std::vector<Head> reusable_;  // Opened before any free extent.
  uint64_t reusable_bytes_ = 0;
  std::vector<Extent> closed_;
  std::unordered_map<ExtentId, uint32_t> positions_;
  uint32_t extents_taken_ = 0;
  uint64_t closings_ = 0;
  std::minstd_rand random_;
  WaitQueue writers_;
  NoProgressTimer no_progress_timer_;
  Signal filled_;
  Scope scope_;
};

}  // namespace tierswap
