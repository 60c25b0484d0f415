// The tables that a report's text and its page both show.
#pragma once

#include "bench/report/report.h"

namespace tierswap {

// The first row is the heading.
using Table = std::vector<std::vector<std::string>>;

// As text, in columns.
std::string laid_out(const Table& table);

Table latency_table(const Report& report);
Table stall_table(const Report& report);
Table group_table(const Report& report);
Table fault_table(const Report& report);

inline constexpr const char* kFaultTableNote =
    "Resumed, serving and two copies count from the fault's end.";

// "85 µs", "1.2 ms", "3.40 s".
std::string format_duration(Duration time);
// Of a share from 0 to 1: "0.042%".
std::string format_stall(double share);

inline double ratio(uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace tierswap
