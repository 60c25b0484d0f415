#include "replay/trace.h"

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "base/limits.h"
#include "replay/input_file.h"

namespace tierswap {
namespace {

constexpr std::string_view kHeader = "time_us,op,page";
constexpr uint64_t kMaxTimeUs = uint64_t{1} << 48;

std::string_view take_until(char separator, std::string_view& text) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

std::optional<uint64_t> parse_below(uint64_t limit, std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end() || number >= limit) return std::nullopt;
  return number;
}

Result<> append_access(std::string_view line, Trace& trace) {
  const auto time_us = parse_below(kMaxTimeUs, take_until(',', line));
  const auto op = take_until(',', line);
  const auto page = parse_below(kMaxVmBytes / kPageSize, line);
  if (!time_us) return fail(Code::invalid, "time_us must be a whole number of microseconds");
  if (op != "R" && op != "W" && op != "F") return fail(Code::invalid, "op must be R, W or F");
  if (!page) return fail(Code::invalid, "page must be a whole number below 2^31");

  const Access access{std::chrono::microseconds(*time_us), static_cast<PageNo>(*page), Op{op[0]}};
  if (!trace.accesses.empty() && access.time < trace.length()) {
    return fail(Code::invalid, "time_us must not decrease");
  }
  trace.accesses.push_back(access);
  trace.pages = std::max(trace.pages, access.page + 1);
  return {};
}

}  // namespace

Result<Trace> parse_trace(std::string_view text) {
  Trace trace;
  bool seen_header = false;
  for (uint64_t number = 1; !text.empty(); ++number) {
    std::string_view line = take_until('\n', text);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.empty() || line.starts_with('#')) continue;

    if (!std::exchange(seen_header, true)) {
      if (line == kHeader) continue;
      return fail(Code::invalid, fmt::format("line {}: expected the header {}", number, kHeader));
    }
    if (const auto added = append_access(line, trace); !added) {
      return fail(Code::invalid, fmt::format("line {}: {}", number, added.error().message));
    }
  }
  if (trace.accesses.empty()) return fail(Code::invalid, "a trace needs at least one access");
  return trace;
}

Result<Trace> load_trace(const std::filesystem::path& path) {
  const auto text = read_input_file(path);
  if (!text) return fail(text);
  auto trace = parse_trace(*text);
  if (trace) return trace;
  return fail(Code::invalid, fmt::format("{}: {}", path.string(), trace.error().message));
}

}  // namespace tierswap
