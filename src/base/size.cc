#include "base/size.h"

#include <fmt/format.h>

#include <array>
#include <charconv>

namespace tierswap {
namespace {

constexpr std::array<std::string_view, 5> kSuffixes = {"B", "KiB", "MiB", "GiB", "TiB"};

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  uint64_t number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view suffix(rest, text.end());
  for (unsigned power = 0; error == std::errc{} && power < kSuffixes.size(); ++power) {
    const bool matches =
        suffix.empty() || suffix == kSuffixes[power] || suffix == kSuffixes[power].substr(0, 1);
    if (matches && number <= UINT64_MAX >> (10 * power)) return number << (10 * power);
  }
  return fail(Code::invalid, fmt::format("'{}' is not a size; write it like 4096 or 64MiB", text));
}

std::string format_size(uint64_t bytes) {
  auto amount = static_cast<double>(bytes);
  size_t power = 0;
  for (; amount >= 1024 && power + 1 < kSuffixes.size(); ++power) amount /= 1024;
  return fmt::format("{:.{}f} {}", amount, power > 0 && amount < 10 ? 1 : 0, kSuffixes[power]);
}

}  // namespace tierswap
