// The local NVM tier: a log of records, in extents that it borrows from the journal. The shard owns
// it, and only the shard's loop may use it.
//
// An extent is open while records are appended to it, and closed once the last of them is durable.
// When none of its records is live any more, it goes back to the journal.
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

// The journal's room beside its two checkpoints, which must timeout the largest commit. Guests'
// changes wait once a commit is full. Beyond that come only the records of the extents that are
// being cleaned, and those of one compacted segment.
inline uint64_t host_spare_log_bytes(uint64_t nvm_bytes) { return nvm_bytes / 16; }

class LocalLog {
 public:
  // Records that survive a cleaning tend to live long, so they go to other extents than new ones.
  enum class Stream : uint8_t { fresh, survivors };

  struct Extent {
    ExtentId id{};
    uint32_t written_bytes = 0;
    uint32_t skipped_bytes = 0;  // The part of those that lies around damaged records.
    uint32_t records = 0;
    uint64_t close_sequence = 0;  // How many extents were closed before this one.
    std::vector<PageRef> sample;  // Of its pages, so that the cleaner can judge it unread.
  };

  LocalLog(Machine machine, Journal& journal, Index& index, IndexWriter& index_writer);
  // Takes the extents that have live records, and those that the next commit gives some again. Call
  // it after the replay, before the journal starts.
  void claim_extents(const std::set<ExtentId>& live_again);

  // Appends the record, and the change that points the page to it, to the journal's next commit.
  // Returns false, with nothing changed, if there is no room.
  bool append(Stream stream, VmState& vm, PageNo page, Version version, ByteView record);
  // Returns false once the write timeout has expired. Otherwise there may be room now.
  Task<bool> wait_for_room(VmId vm, Deadline timeout);
  // The write timeout runs only while this does. The cleaner reports its successes and failures.
  NoProgressTimer& no_progress_timer() { return no_progress_timer_; }

  // Reopens a closed extent in which only these damaged records are live. Returns false, with
  // nothing
  // changed, if they leave too little room.
  Task<bool> reuse_around(ExtentId id, std::vector<PageLocation> damaged);

  Future<Result<Bytes>> read(PageLocation location);
  Task<Bytes> read(ExtentId extent);
  // Any thread may call these two.
  uint64_t offset_of(PageLocation location) const {
    return journal_.offset_of(location.extent()) + location.offset();
  }
  void read_here(std::span<NvmRead> reads) const { nvm_.read_here(reads); }

  const std::vector<Extent>& closed() const { return closed_; }
  bool is_closed(ExtentId id) const { return positions_.contains(id); }
  // Whether any extent is closed, or about to be.
  bool has_full_extents() const {
    return extents_taken_ >
           std::ssize(reusable_) + std::ranges::count_if(heads_, &std::optional<Head>::has_value);
  }
  // In extents: one for the last that was closed, two for the one before, and so on.
  uint64_t age(uint64_t close_sequence) const { return next_close_sequence_ - close_sequence; }
  uint64_t nvm_bytes() const { return nvm_.size(); }
  uint32_t extent_bytes() const { return journal_.extent_bytes(); }
  // What new records may fill. It shrinks as the index grows, at times to below what is there.
  uint64_t capacity_bytes() const;
  // The capacity, or the extents that records have taken if those are more.
  uint64_t room_bytes() const;
  // The share of the capacity that live records take.
  double occupancy() const;
  // How many extents must be freed to have the usual headroom again.
  uint32_t free_extent_deficit() const;
  bool has_waiting_writers() const { return !writers_.empty(); }
  // Whether the survivors of one more extent are sure to fit.
  bool can_clean() const { return journal_.free_extents() > 0 || !reusable_.empty(); }
  // Whether the only free extents are those kept for the cleaner.
  bool is_down_to_reserve() const;
  // Notified when the deficit may have grown.
  Signal& filled() { return filled_; }

 private:
  struct Gap {
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  // An open extent.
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
  uint32_t available_extents() const;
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
  uint64_t next_close_sequence_ = 0;
  std::minstd_rand random_;
  WaitQueue writers_;
  NoProgressTimer no_progress_timer_;
  Signal filled_;
  Scope scope_;
};

}  // namespace tierswap
