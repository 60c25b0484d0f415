#include "host/placement/policy.h"

#include <array>

#include "host/placement/heat_policy.h"
#include "host/placement/naive_policy.h"

namespace tierswap {
namespace {

constexpr std::array kPolicies{
    std::pair("heat", &make_heat_policy),
    std::pair("naive", &make_naive_policy),
};

}  // namespace

std::unique_ptr<Policy> make_policy(std::string_view name) {
  for (const auto& [known, make] : kPolicies) {
    if (name == known) return make();
  }
  return nullptr;
}

std::string policy_names() {
  std::string names;
  for (const auto& [name, make] : kPolicies) names.append(names.empty() ? "" : " or ").append(name);
  return names;
}

}  // namespace tierswap
