// A stamp stands for a whole page: the contents follow from it, and it can be read back from them.
#pragma once

#include "format/packed_page.h"
#include "sim/random.h"

namespace tierswap::sim {

using ContentId = uint64_t;
inline constexpr ContentId kZeros = 0;

// A new stamp. With the chance `dense` its page does not compress; otherwise it has any size.
ContentId draw_stamp(Random& random, double dense);
// One whose page packs to just under `bytes`.
ContentId draw_stamp_of_size(Random& random, uint64_t bytes);

Bytes contents_of(ContentId stamp);
uint64_t packed_bytes_of(ContentId stamp);  // An upper bound.

// Both end the simulation on contents that no guest wrote.
ContentId stamp_of(ByteView contents);
ContentId stamp_of(const PackedPage& packed);

// Whether the words that open every page are in there. Compression leaves them as they are.
bool shows_plaintext(ByteView bytes);

}  // namespace tierswap::sim
