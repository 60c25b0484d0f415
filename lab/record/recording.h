// Records a trace and a sample of pages from an unmodified program, by running it under
// tierswap-recorder. Its threads are recorded together, and its child processes not at all.
#pragma once

#include <span>

#include "record/event.h"
#include "replay/trace.h"

namespace tierswap {

struct RecordingOptions {
  std::vector<std::string> command;
  std::string name = "trace";  // NAME.csv.zst and NAME.pages.zst are written.
  uint32_t window = 2048;      // A page is logged at most once for reading in this many accesses.
  uint32_t instructions_per_us = 4000;
  // A server never ends, and its start is of no interest. If `begin_when` names a file, only an
  // excerpt is kept: it begins once that file exists, and the program is ended after `accesses`.
  std::string begin_when;
  uint32_t accesses = 1'000'000;
  std::vector<std::string> notes;  // For the trace's header.
};

// Fails if the program does.
Result<Trace> record(const RecordingOptions& options);

// Drops the pages that were never written, which a guest would not swap, numbers the others densely
// in order of address, and frees at the exit all that are left.
Trace trace_of(std::span<const RecordedEvent> events, uint32_t instructions_per_us);

// Keeps the events after the one that begins the excerpt, as a host would see them in a guest. The
// pages that are live at the beginning are numbered in order of address. There are no frees: as in
// a guest's kernel, the number of a freed page goes to the next new one.
Trace excerpt_of(std::span<const RecordedEvent> events, uint32_t instructions_per_us);

}  // namespace tierswap
