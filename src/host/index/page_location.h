// Where a page's current record lies, packed into 64 bits: in an extent of local NVM, or in a slot
// of a pool segment. A page that has no record either reads as zeros or is lost.
//
// The journal stores these bits as they are, so their layout is part of the disk format.
#pragma once

#include <bit>

#include "base/result.h"
#include "format/record.h"
#include "journal/extents.h"

namespace tierswap {

// This shard's short name for a pool segment. Handles are reused; segment names are not.
enum class SegmentHandle : uint32_t {};

// Why the host takes a page out of the pool although its guest has not changed it.
enum class BackgroundChange : uint8_t { promotion, copy_dropped, taken_back };

class PageLocation {
 public:
  static constexpr uint32_t kMaxContainers = 1 << 23;

  static PageLocation zero() { return {}; }
  static PageLocation lost() { return {Kind::lost, 0, 0, 0, 0}; }
  static PageLocation local(ExtentId extent, uint32_t offset, uint32_t length) {
    return {Kind::local, std::to_underlying(extent), offset, length, 0};
  }
  static PageLocation pool(SegmentHandle segment, uint32_t slot, uint32_t offset, uint32_t length) {
    return {Kind::pool, std::to_underlying(segment), offset, length, slot};
  }
  static PageLocation from_bits(uint64_t bits) { return std::bit_cast<PageLocation>(bits); }

  PageLocation() = default;
  bool operator==(const PageLocation& other) const { return bits() == other.bits(); }
  uint64_t bits() const { return std::bit_cast<uint64_t>(*this); }

  bool is_zero() const { return kind_ == Kind::zero; }
  bool is_lost() const { return kind_ == Kind::lost; }
  bool is_local() const { return kind_ == Kind::local; }
  bool in_pool() const { return kind_ == Kind::pool; }
  bool is_stored() const { return is_local() || in_pool(); }

  ExtentId extent() const { return ExtentId(container_); }
  SegmentHandle segment() const { return SegmentHandle(container_); }
  uint32_t slot() const { return slot_; }
  uint32_t offset() const { return offset_ * kRecordAlignment; }
  uint32_t length() const { return length_ * kRecordAlignment; }

 private:
  enum class Kind : uint64_t { zero, lost, local, pool };

  PageLocation(Kind kind, uint32_t container, uint32_t offset, uint32_t length, uint32_t slot)
      : kind_(kind),
        container_(container),
        offset_(offset / kRecordAlignment),
        length_(length / kRecordAlignment),
        slot_(slot) {}

  Kind kind_ : 2 = Kind::zero;
  uint64_t container_ : 23 = 0;
  uint64_t offset_ : 18 = 0;
  uint64_t length_ : 9 = 0;
  uint64_t slot_ : 12 = 0;
};

}  // namespace tierswap
