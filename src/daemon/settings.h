// A config file is a flat list of settings. One description of them serves both to read a file and
// to write a commented one, so the two cannot drift apart.
#pragma once

#include <filesystem>
#include <variant>
#include <vector>

#include "base/result.h"

namespace tierswap {

struct Setting {
  // A uint64_t is a size, such as "64MiB". A path that is read is relative to its file.
  using Target =
      std::variant<bool*, uint32_t*, uint64_t*, double*, std::string*, std::filesystem::path*,
                   std::vector<std::string>*, std::vector<uint32_t>*>;
  // A size that is only for benchmarks is left out of a new file while it is zero.
  enum class Need : uint8_t { optional, required, for_benchmarks };

  std::string key;
  Target target;
  std::string help;
  Need need = Need::optional;
};

inline constexpr auto kRequired = Setting::Need::required;

using Settings = std::vector<Setting>;

inline Settings operator+(Settings first, const Settings& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// Fails on the first setting that is missing, unknown or of the wrong kind, and says where.
Result<> read_settings(const std::filesystem::path& file, const Settings& settings);

std::string render_settings(const Settings& settings);

}  // namespace tierswap
