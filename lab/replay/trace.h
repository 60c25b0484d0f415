// A recorded program's page accesses, decoded. Immutable, so any number of guests may share one.
#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace tierswap {

enum class Op : char { read = 'R', write = 'W', free = 'F' };

struct Access {
  Duration time{};  // The guest's own running time, stalls left out.
  PageNo page = 0;
  Op op = Op::read;

  bool operator==(const Access&) const = default;
};

struct Trace {
  std::vector<Access> accesses;  // Never empty, and in order of time.
  uint32_t pages = 0;            // One more than the highest page.

  Duration length() const { return accesses.back().time; }
};

// The header "time_us,op,page", then one access a line. An error starts with its line's number.
Result<Trace> parse_trace(std::string_view text);

// Reads NAME.csv or NAME.csv.zst.
Result<Trace> load_trace(const std::filesystem::path& path);

}  // namespace tierswap
