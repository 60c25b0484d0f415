// The bytes that a *packed* copy of a segment does not store: those of records that its owner has
// released. The rest lies end to end on the disk. Offsets, blocks and checksums stay those of the
// whole segment, in which the omitted bytes read as zeros.
#pragma once

#include <vector>

#include "format/messages.pb.h"
#include "format/serial.h"
#include "io/nvm.h"

namespace tierswap {

class Omissions {
 public:
  // From a pb::StoredSegment or a pb::PutSegment.
  static Omissions of(const auto& message) {
    Omissions all;
    const int count = std::min(message.omitted_offsets_size(), message.omitted_lengths_size());
    for (int i = 0; i < count; ++i)
      all.ranges_.push_back({message.omitted_offsets(i), message.omitted_lengths(i)});
    return all;
  }
  void add_to(auto& message) const {
    for (const auto [offset, length] : ranges_) {
      message.add_omitted_offsets(offset);
      message.add_omitted_lengths(length);
    }
  }
  // All of a copy but its summary and the records that its release still needs.
  static Omissions allowed_in(Serial name, const pb::PutSegment& copy);

  bool empty() const { return ranges_.empty(); }
  size_t count() const { return ranges_.size(); }
  uint64_t bytes() const;
  // Whether they ascend, and the segment has zeros there. All else may be used only if so.
  bool fit(ByteView segment) const;
  bool touch(ByteRange range) const;

  struct Piece {
    ByteRange range;
    uint64_t packed_offset = 0;
  };
  std::vector<Piece> stored_of(ByteRange range) const;
  // From the bytes of a range to those that are stored of it, and back.
  Bytes pack(ByteRange range, ByteView data) const;
  Bytes unpack(ByteRange range, Bytes stored) const;

 private:
  std::vector<ByteRange> ranges_;
};

}  // namespace tierswap
