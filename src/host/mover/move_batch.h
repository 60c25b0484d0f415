// What cleaning, demotion and compaction have in common: a batch of records on its way from one
// location to another. Only the shard's loop may use any of this.
//
// A move takes no lock. It copies the records, makes the copies durable, and then switches only
// those pages that nobody has changed, or begun to change, in the meantime.
#pragma once

#include <deque>

#include "host/index/index_writer.h"
#include "host/mover/departures.h"
#include "host/pool_client/uploader.h"
#include "host/store/page_writer.h"

namespace tierswap {

// Totals since the shard started. The bytes are those written, so both pool copies count.
struct MoverStats {
  uint64_t cleaned_bytes = 0;
  uint64_t demoted_bytes = 0;
  uint64_t promoted_bytes = 0;
  uint64_t compacted_bytes = 0;
  uint64_t pingpong_bytes = 0;
  uint64_t corrupt_records = 0;  // Local ones, counted each time that the cleaner finds them.
};

// The records that one move has read, and the buffers that they point into.
struct MoveBatch {
  ByteView keep(SharedBytes bytes) { return buffers.emplace_back(std::move(bytes)); }
  ByteView keep(Bytes bytes) { return keep(SharedBytes::owning(std::move(bytes))); }

  std::vector<MovedRecord> records;
  std::deque<SharedBytes> buffers;
  std::vector<PageRef> copies;  // The pages whose records are swap-cache copies.
  // For a batch that was read from the pool: when its youngest record was demoted.
  Time demoted_at = Time::min();
};

uint64_t bytes_of(std::span<const MovedRecord> records);

// The page's VM, if the page may still be switched to the copy that was made of this record.
VmState* if_movable(Index& index, const MovedRecord& record);

// Whether the bytes authenticate as the expected version. Moving bad bytes could replace the only
// good copy.
bool is_authentic(Index& index, const MovedRecord& record);
// The same for each of many records, on a worker thread. The worker reads them in place, so the
// caller must not be destroyed while its loop runs.
Task<std::vector<bool>> are_authentic(Loop& loop, Index& index,
                                      std::span<const MovedRecord> records);

// Moves records into new pool segments. The shard owns one.
class BatchUploader {
 public:
  // No demotion takes the shard beyond `max_segments`.
  BatchUploader(Index& index, IndexWriter& index_writer, Uploader& uploader, Departures& departures,
                uint64_t max_segments)
      : index_(index),
        index_writer_(index_writer),
        uploader_(uploader),
        departures_(departures),
        max_segments_(max_segments) {}

  // See Departures.
  bool is_blocked() const { return departures_.is_blocked(); }
  // Whether uploads are waiting for their turns.
  bool is_pool_busy() const { return uploader_.is_pool_busy(); }

  // `demoted_at` is when the youngest record left local NVM. A compaction sets `frees_space`, and
  // may use the pool's reserve. The bytes of one copy are added to `written`, also on a failure,
  // since the first of several segments may have succeeded.
  Task<Result<>> upload(std::span<const MovedRecord> records, Time demoted_at, bool frees_space,
                        uint64_t& written);

 private:
  Task<bool> switch_pages(std::span<const MovedRecord> records, const Segment& segment);

  Index& index_;
  IndexWriter& index_writer_;
  Uploader& uploader_;
  Departures& departures_;
  uint64_t max_segments_;
};

}  // namespace tierswap
