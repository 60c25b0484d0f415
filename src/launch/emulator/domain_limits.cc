#include "launch/emulator/domain_limits.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/size.h"
#include "launch/client.h"

namespace tierswap::launch {
namespace {

struct SizeVariable {
  const char* name;
  void (pb::VmLimits::*set)(uint64_t);
  std::string_view suffix{};  // It may follow the size.
};

constexpr std::array kSizeVariables{
    SizeVariable{"TIERSWAP_RESIDENT", &pb::VmLimits::set_resident_bytes},
    SizeVariable{"TIERSWAP_MIN", &pb::VmLimits::set_minimum_bytes},
    SizeVariable{"TIERSWAP_MAX", &pb::VmLimits::set_maximum_bytes},
    SizeVariable{"TIERSWAP_SWAP_RATE", &pb::VmLimits::set_swap_rate_bytes, "/s"},
};
constexpr const char* kWeightVariable = "TIERSWAP_WEIGHT";

}  // namespace

Result<pb::VmLimits> limits_of_domain() {
  pb::VmLimits limits;
  for (const auto& [name, set, suffix] : kSizeVariables) {
    const char* text = std::getenv(name);
    if (text == nullptr) continue;
    std::string_view size = text;
    if (size.ends_with(suffix)) size.remove_suffix(suffix.size());
    const Result<uint64_t> bytes = parse_memory_size(size);
    if (!bytes) return fail(Code::invalid, fmt::format("{}: {}", name, bytes.error().message));
    (limits.*set)(*bytes);
  }
  if (const char* text = std::getenv(kWeightVariable)) {
    char* end = nullptr;
    limits.set_weight(std::strtod(text, &end));
    if (*end != '\0' || limits.weight() <= 0)
      return fail(Code::invalid,
                  fmt::format("{}: '{}' is no positive number", kWeightVariable, text));
  }
  return limits;
}

Result<> check_variable_names() {
  std::vector<std::string_view> known{kWeightVariable, kSocketFolderVariable};
  for (const SizeVariable& variable : kSizeVariables) known.emplace_back(variable.name);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (!name.starts_with("TIERSWAP_") || std::ranges::count(known, name) > 0) continue;
    return fail(Code::invalid, fmt::format("the domain sets {}, which is none of {}", name,
                                           fmt::join(known, ", ")));
  }
  return {};
}

}  // namespace tierswap::launch
