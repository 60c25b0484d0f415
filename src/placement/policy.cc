#include "placement/policy.h"

#include "placement/heat_policy.h"
#include "placement/naive_policy.h"

namespace tierswap {

std::unique_ptr<Policy> make_policy(std::string_view name) {
  if (name == "naive") return make_naive_policy();
  if (name == "heat") return make_heat_policy();
  return nullptr;
}

}  // namespace tierswap
