// A ContentId stands for a whole page. The page's bytes are generated from it, and it can be read
// back from them, so the simulator need not store pages.
#pragma once

#include "format/packed_page.h"
#include "sim/random.h"

namespace tierswap::sim {

using ContentId = uint64_t;
inline constexpr ContentId kZeros = 0;

// Draws a new id. With probability `dense` its page does not compress; otherwise it compresses to
// any size.
ContentId draw_content(Random& random, double dense);
// One whose page packs to just under `bytes`.
ContentId draw_content_of_size(Random& random, uint64_t bytes);

Bytes contents_of(ContentId content);
uint64_t packed_bytes_of(ContentId content);  // An upper bound.

// Both end the simulation on contents that no guest wrote.
ContentId content_id_of(ByteView contents);
ContentId content_id_of(const PackedPage& packed);

// Whether the words that open every page are in there. Compression leaves them as they are.
bool shows_plaintext(ByteView bytes);

}  // namespace tierswap::sim
