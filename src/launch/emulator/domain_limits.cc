#include "launch/emulator/domain_limits.h"

#include <fmt/core.h>

#include <array>

#include "base/size.h"

namespace tierswap::launch {
namespace {

struct SizeVariable {
  const char* name;
  void (pb::VmLimits::*set)(uint64_t);
};

constexpr std::array kSizeVariables{
    SizeVariable{"TIERSWAP_RESIDENT", &pb::VmLimits::set_resident_bytes},
    SizeVariable{"TIERSWAP_MIN", &pb::VmLimits::set_minimum_bytes},
    SizeVariable{"TIERSWAP_MAX", &pb::VmLimits::set_maximum_bytes},
    SizeVariable{"TIERSWAP_SWAP_RATE", &pb::VmLimits::set_swap_rate_bytes},
};

}  // namespace

Result<pb::VmLimits> limits_of_domain() {
  pb::VmLimits limits;
  for (const auto& [name, set] : kSizeVariables) {
    const char* text = std::getenv(name);
    if (text == nullptr) continue;
    const Result<uint64_t> bytes = std::string_view(text) == "0" ? 0 : parse_memory_size(text);
    if (!bytes) return fail(Code::invalid, fmt::format("{}: {}", name, bytes.error().message));
    (limits.*set)(*bytes);
  }
  if (const char* text = std::getenv("TIERSWAP_WEIGHT")) {
    char* end = nullptr;
    limits.set_weight(std::strtod(text, &end));
    if (*end != '\0' || limits.weight() <= 0)
      return fail(Code::invalid, fmt::format("TIERSWAP_WEIGHT: '{}' is no positive number", text));
  }
  return limits;
}

}  // namespace tierswap::launch
