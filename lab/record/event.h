// What the recorder writes, end to end, in its file of events. It has no C library, so this header
// includes nothing.
#pragma once

namespace tierswap {

struct RecordedEvent {
  unsigned long instructions;  // Run so far.
  unsigned long page;          // The address over 4,096.
  unsigned int count;          // Of pages; more than one only in a free.
  unsigned int op;             // 'R', 'W', 'F', or 'B' where an excerpt begins.
};

}  // namespace tierswap
