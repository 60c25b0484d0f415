#include "registry/names.h"

#include <fmt/core.h>

#include <charconv>
#include <utility>

namespace tierswap {
namespace {

// The number after the first slash, or 0.
uint32_t number_in(std::string_view name) {
  name.remove_prefix(name.find('/') + 1);
  uint32_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

}  // namespace

std::string host_name(uint32_t host) { return fmt::format("host/{}", host); }
std::string node_name(PoolNodeId node) { return fmt::format("pool/{}", std::to_underlying(node)); }
std::string host_name(OwnerId owner) { return host_name(host_of(owner)); }

std::string retirement_key(std::string_view node) { return fmt::format("retired/{}", node); }

std::optional<uint32_t> host_named(std::string_view name) {
  const uint32_t host = number_in(name);
  return host_name(host) == name ? std::optional(host) : std::nullopt;
}

std::optional<PoolNodeId> node_named(std::string_view name) {
  const PoolNodeId node{number_in(name)};
  return node_name(node) == name ? std::optional(node) : std::nullopt;
}

std::string node_names(const std::vector<PoolNodeId>& nodes) {
  std::string names;
  for (const PoolNodeId node : nodes) names += (names.empty() ? "" : " and ") + node_name(node);
  return names;
}

}  // namespace tierswap
