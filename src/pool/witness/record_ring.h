// The disk layout of the record log: a ring of numbered batches, in extents that the journal has
// set aside. A batch takes whole blocks, and begins at the ring's start if it would pass the end:
//
//   checksum 8 | number 8 | length 8 | a LoggedRecords message | zeros
//
// Those bytes are spread over sectors that each end in a *seal*: a checksum of the sector and of
// its place. The ring is filled with sealed sectors before its first use. A power cut leaves each
// sector old or new, and so sealed. One without a seal is therefore damaged or misread, never torn.
//
// This class does no I/O, and its owner must lock it.
#pragma once

#include <map>

#include "format/pool.pb.h"
#include "io/nvm.h"

namespace tierswap {

class RecordRing {
 public:
  // A log that begins with this number or a later one has seals. Up to disk format 7, none had.
  static constexpr uint64_t kFirstSealedNumber = uint64_t{1} << 48;

  RecordRing() = default;
  // `offsets` are where its extents lie on the disk.
  RecordRing(std::vector<uint64_t> offsets, uint64_t extent_bytes, uint64_t key)
      : offsets_(std::move(offsets)), extent_bytes_(extent_bytes), key_(key) {}

  // The whole batches that the ring's bytes have from the log's first on, by number.
  static std::map<uint64_t, pb::LoggedRecords> scan(ByteView bytes,
                                                    const pb::PoolChange::RecordLog& log);
  // Whether damage may be why the bytes of a ring with seals lack the batch of that number.
  static bool may_hide(uint64_t number, ByteView bytes, const pb::PoolChange::RecordLog& log);
  // Whether the sector at this offset of the ring's bytes has its seal.
  static bool is_sealed(ByteView bytes, uint64_t at);
  // The write that leaves one of the ring's extents with seals and no batch.
  NvmWrite blank(size_t extent) const;

  uint64_t key() const { return key_; }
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
