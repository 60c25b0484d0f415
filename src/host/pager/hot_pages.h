// Which of a guest's pages should be resident after it has moved, as a bit for each page. It is
// only a hint.
#pragma once

#include "host/pager/frames.h"

namespace tierswap {

// About so many of the resident pages, or all of them. It is for the loop, and yields as it goes.
Task<Bytes> find_hot_pages(Loop& loop, Frames& frames, uint32_t count);

// A page of which nothing is known counts as hot.
inline bool is_hot(ByteView bitmap, PageNo page) {
  return page / 8 >= bitmap.size() || (bitmap[page / 8] >> page % 8 & 1) != 0;
}

// A file that holds the bitmap for the next guest of this memory socket.
inline std::string hot_pages_path(const std::string& socket) { return socket + ".hot"; }

}  // namespace tierswap
