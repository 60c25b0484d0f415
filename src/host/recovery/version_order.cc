#include "host/recovery/version_order.h"

#include "format/checksum.h"
#include "format/plain.h"
#include "host/recovery/tuning.h"

namespace tierswap {
namespace {

// No count reaches the two flags.
uint64_t base_of(uint64_t seed, VmId vm) {
  return checksum(view_of(vm), seed) % (kHeldVersionBit - (uint64_t{1} << 56));
}

uint64_t count_in(Version version) { return std::to_underlying(version) % kHeldVersionBit; }

bool follows_closely(uint64_t count, uint64_t earlier) {
  return count > earlier && count - earlier < tuning::kMaxVersionsPerRun;
}

}  // namespace

void add_version_seed(const pb::HostChange::StartState& earlier, bool was_unchanged, uint64_t seed,
                      pb::HostChange::StartState& next) {
  const int end = earlier.version_seeds_size() - (was_unchanged ? 1 : 0);
  for (int run = std::max(0, end + 1 - tuning::kOrderedRuns); run < end; ++run)
    next.add_version_seeds(earlier.version_seeds(run));
  next.add_version_seeds(seed);
}

uint64_t version_base(const pb::HostChange::StartState& state, VmId vm) {
  return base_of(*state.version_seeds().rbegin(), vm);
}

VersionOrder::VersionOrder(const pb::HostChange::StartState& state, VmId vm) {
  for (int run = 0; const uint64_t seed : state.version_seeds()) runs_[base_of(seed, vm)] = run++;
}

bool VersionOrder::is_later(Version one, Version other) const {
  if (follows_closely(count_in(one), count_in(other))) return true;
  const std::optional<int> earlier = run_of(other);
  return earlier && run_of(one) > earlier;
}

std::optional<int> VersionOrder::run_of(Version version) const {
  const auto next = runs_.lower_bound(count_in(version));
  if (next == runs_.begin()) return {};
  const auto [base, run] = *std::prev(next);
  return follows_closely(count_in(version), base) ? std::optional(run) : std::nullopt;
}

}  // namespace tierswap
