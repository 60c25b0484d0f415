// A stamp stands for a whole page: the contents follow from it, and it can be read back from them.
#pragma once

#include "format/packed_page.h"
#include "sim/random.h"

namespace tierswap::sim {

using Stamp = uint64_t;
inline constexpr Stamp kZeros = 0;

// A new stamp. With the chance `dense` its page does not compress; otherwise it has any size.
Stamp draw_stamp(Random& random, double dense);
// One whose page packs to just under `bytes`.
Stamp draw_stamp_of_size(Random& random, uint64_t bytes);

Bytes contents_of(Stamp stamp);
uint64_t packed_bytes_of(Stamp stamp);  // An upper bound.

// Both end the simulation on contents that no guest wrote.
Stamp stamp_of(ByteView contents);
Stamp stamp_of(const PackedPage& packed);

// Whether the words that open every page are in there. Compression leaves them as they are.
bool shows_plaintext(ByteView bytes);

}  // namespace tierswap::sim
