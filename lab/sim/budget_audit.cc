#include "sim/budget_audit.h"

#include "base/rare_path.h"
#include "host/store/tuning.h"
#include "sim/host.h"
#include "sim/violation.h"

namespace tierswap::sim {

uint64_t BudgetAudit::budget_pages() const {
  const ShardOptions& options = host_.options();
  uint64_t entitled = options.dram_bytes / kPageSize;
  uint64_t minimums =
      entitled / (options.sharing == Sharing::none ? 1 : tuning::kDramTierPerMinimum);
  for (const auto& [name, tenant] : host_.tenants) {
    const bool may_hold_all = options.sharing == Sharing::machine && tenant.entitled_pages() > 0;
    entitled += may_hold_all ? tenant.model.pages.size() : tenant.entitled_pages();
  }
  if (options.memory_cap_bytes == 0) return entitled;
  for (auto& [name, tenant] : host_.tenants) minimums += tenant.minimum_pages();
  return std::min(entitled, std::max(options.memory_cap_bytes / kPageSize, minimums));
}

uint64_t BudgetAudit::held_pages() const {
  uint64_t held = divide_up(host_.dram_tier_bytes(), kPageSize);
  for (const auto& [name, tenant] : host_.tenants) held += tenant.held_pages();
  return held;
}

uint64_t BudgetAudit::allowed_pages() const {
  uint64_t pages = budget_pages();
  for (const auto& [name, tenant] : host_.tenants) pages += tenant.allowed_excess();
  return pages;
}

void BudgetAudit::check() {
  ceiling_pages_ = std::max(ceiling_pages_, allowed_pages());
  const uint64_t most = std::min(ceiling_pages_, host_.options().memory_budget_bytes / kPageSize);
  if (held_pages() > most) {
    violation("over the memory budget: {} holds {} pages of {}", host_.name(), held_pages(), most);
  }
}

void BudgetAudit::note_status(const pb::MemoryBudgetStatus& status) {
  bool counts_all = true;
  for (const auto& [name, tenant] : host_.tenants) {
    counts_all &= tenant.is_counted();
    if (tenant.held_pages() > tenant.entitled_pages())
      rare_path<"sim: a guest holds more than its entitlement">();
  }
  if (status.owed_bytes() > 0) rare_path<"sim: a host's memory budget has fallen">();
  if (counts_all) {
    ceiling_pages_ = std::min(ceiling_pages_, budget_pages() + status.owed_bytes() / kPageSize);
  }
  check();
}

}  // namespace tierswap::sim
