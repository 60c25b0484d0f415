#include "base/size.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>
#include <regex>

#include "base/limits.h"

namespace tierswap {
namespace {

constexpr std::array<std::string_view, 5> kSuffixes = {"B", "KiB", "MiB", "GiB", "TiB"};
constexpr size_t kLongestSize = 100;  // std::regex needs stack for each character.

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const auto refuse = [text](std::string_view advice) {
    return fail(Code::invalid, fmt::format("'{}' is not a size; {}", text, advice));
  };
  static const std::regex kSize(R"( *(\d+)(\.\d+)? *(?:([KMGT])(iB?|B)?|B)? *)", std::regex::icase);
  std::cmatch parts;
  if (text.size() > kLongestSize || !std::regex_match(text.begin(), text.end(), parts, kSize))
    return refuse("write it like 4096, 64MiB or 1.5G");
  const char prefix = parts[3].matched ? static_cast<char>(std::toupper(*parts[3].first)) : 'B';
  const size_t power = std::string_view("BKMGT").find(prefix);
  if (parts[4] == "B" || parts[4] == "b") {
    return refuse(
        fmt::format("{}B can count in 1000s or in 1024s, so write {}", prefix, kSuffixes[power]));
  }
  const uint64_t unit = uint64_t{1} << (10 * power);
  uint64_t whole = 0;
  if (std::from_chars(parts[1].first, parts[1].second, whole).ec != std::errc{} ||
      whole > (UINT64_MAX / unit) - (parts[2].matched ? 1 : 0)) {
    return refuse("it is too large");
  }
  if (!parts[2].matched) return whole * unit;
  if (power == 0) return refuse("a fraction needs a unit, as in 1.5G");
  const uint64_t step = unit > kPageSize ? kPageSize : 1;
  const uint64_t steps = unit / step;
  return (whole * unit) + (std::llround(std::stod(parts[2]) * static_cast<double>(steps)) * step);
}

Result<uint64_t> parse_memory_size(std::string_view text) {
  constexpr uint64_t kLeastBareMemory = 256 << 10;
  Result<uint64_t> size = parse_size(text);
  const bool has_unit = text.find_first_not_of("0123456789 ") != std::string_view::npos;
  if (!size || *size == 0 || *size >= kLeastBareMemory || has_unit) return size;
  return fail(Code::invalid,
              fmt::format("{0} would be only {0} bytes; add a unit, as in {0}MiB", *size));
}

std::string format_size(uint64_t bytes) {
  auto amount = static_cast<double>(bytes);
  size_t power = 0;
  for (; amount >= 1024 && power + 1 < kSuffixes.size(); ++power) amount /= 1024;
  return fmt::format("{:.{}f} {}", amount, power > 0 && amount < 10 ? 1 : 0, kSuffixes[power]);
}

}  // namespace tierswap
