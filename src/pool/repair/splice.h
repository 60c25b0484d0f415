// Rebuilds a block from two copies that are wrong in different bytes. Wherever the two differ, one
// of them is then right, and the block's checksum tells which choice is the right one.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/units.h"
#include "pool/store/stored_segment.h"

namespace tierswap {

// Gives up after a bounded number of tries. The copies must be of one length.
std::optional<Bytes> splice(ByteView first, ByteView second, uint32_t right_checksum);

// Copies of two generations also differ in what was refilled. This copy's summary tells which
// records are right.
struct MergedBlock {
  Bytes likeliest;  // The other copy's bytes, but for the records and slots that are right here.
  Bytes safest;     // This copy's bytes, but for the records that are right there.
};
// `image` is this node's whole copy, and `theirs` is the other's bytes of the range.
MergedBlock merge_records(Serial name, ByteView image, uint32_t slots, ByteRange range,
                          ByteView theirs);

// Other versions of some of a segment's blocks, by their offset.
using Variants = std::map<uint64_t, std::set<Bytes>>;

// Tries each combination of the image's own bytes and the variants in the range, until `is_right`
// accepts the image. If it accepts none, the image is left as it was.
bool take_from_variants(Bytes& image, ByteRange range, const Variants& variants,
                        const std::function<bool()>& is_right);
// Does that for each damaged slot of a segment that was never refilled, and so has no signature.
void take_slots(Serial name, Bytes& image, uint32_t slots, const Variants& variants);
// Does that for each record in the image's summary. Returns the slots whose records none has.
std::vector<uint32_t> take_records(Serial name, Bytes& image, uint32_t slots,
                                   const Variants& variants);

}  // namespace tierswap
