// The disk layout of the record log: a ring of numbered batches, in extents that the journal has
// set aside. A batch takes whole blocks, and begins at the ring's start if it would pass the end:
//
//   checksum 8 | number 8 | length 8 | a LoggedRecords message | zeros
//
// This class does no I/O, and its owner must lock it.
#pragma once

#include <map>

#include "format/pool.pb.h"
#include "io/nvm.h"

namespace tierswap {

class RecordRing {
 public:
  // From this one on, a disk never has two batches of one number. Release 0.2.0 began with 1 again
  // after each reboot.
  static constexpr uint64_t kFirstUniqueNumber = uint64_t{1} << 48;

  RecordRing() = default;
  // `offsets` are where its extents lie on the disk.
  RecordRing(std::vector<uint64_t> offsets, uint64_t extent_bytes, uint64_t key)
      : offsets_(std::move(offsets)), extent_bytes_(extent_bytes), key_(key) {}

  // The whole batches that the ring's bytes have from the log's first on, by number.
  static std::map<uint64_t, pb::LoggedRecords> scan(ByteView bytes,
                                                    const pb::PoolChange::RecordLog& log);
  // For a batch that scan() has not found: whether it is there, but damaged. That shows only if it
  // fits one sector, since a longer one may have been torn, and then was never acknowledged.
  static bool has_damaged(ByteView bytes, uint64_t key, uint64_t number);

  uint64_t size() const { return offsets_.size() * extent_bytes_; }
  uint64_t used() const { return starts_.empty() ? 0 : end_ - starts_.begin()->second; }
  bool has_room_for(uint64_t payload_bytes) const;
  std::vector<NvmWrite> append(uint64_t number, const pb::LoggedRecords& batch);
  void free_before(uint64_t number) { starts_.erase(starts_.begin(), starts_.lower_bound(number)); }

 private:
  uint64_t start_for(uint64_t bytes) const;

  std::vector<uint64_t> offsets_;
  uint64_t extent_bytes_ = 0;
  uint64_t key_ = 0;
  // Positions count on over all laps.
  std::map<uint64_t, uint64_t> starts_;  // By the batches' numbers.
  uint64_t end_ = 0;
};

}  // namespace tierswap
