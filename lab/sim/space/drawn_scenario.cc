#include "sim/space/drawn_scenario.h"

#include <fmt/format.h>

#include <numeric>

#include "format/record.h"

namespace tierswap::sim {
namespace {

constexpr uint64_t kSetAsideBytes = 4 * kMiB;
constexpr double kIndexBytesPerPage = 128;

double real(uint64_t number) { return static_cast<double>(number); }

PageSizes draw_sizes(Random& random) {
  return random.one_of<PageSizes>({{1}, {1}, {0.5, 200, 3500}, {0, 800, 3500}, {0, 1900, 2100}});
}

// The bytes that each host must store. A host either fits its own disk, or has a share of the pool.
std::vector<double> draw_needs(const DrawnScenario& it, Random& random) {
  const double local = it.fullness * real(it.host_nvm_bytes - kSetAsideBytes);
  const double pool = it.fullness * real(it.pool_node_bytes - kSetAsideBytes) * it.pool_nodes / 2;
  std::vector<uint64_t> shares(it.hosts);
  for (uint64_t& share : shares) share = random.one_of({0, 1, 1, 4});
  shares.back() = std::max<uint64_t>(shares.back(), 1);
  const double all_shares = real(std::reduce(shares.begin(), shares.end()));

  std::vector<double> needs;
  for (const uint64_t share : shares) {
    const double light = real(random.between(30, 100)) / 100;
    needs.push_back(share == 0 ? light * local : local + pool * real(share) / all_shares);
  }
  return needs;
}

}  // namespace

ContentId PageSizes::draw(Random& random) const {
  if (random.chance(incompressible_share)) return draw_content(random, 1);
  return draw_content_of_size(random, random.between(smallest, largest));
}

double PageSizes::mean_record_bytes() const {
  return incompressible_share * kMaxRecordBytes +
         (1 - incompressible_share) * record_bytes((smallest + largest) / 2);
}

DrawnScenario DrawnScenario::draw(uint64_t seed, const Choices& choices) {
  Random random(seed);
  DrawnScenario it{.seed = seed};
  it.fullness = choices.fullness.value_or(
      real(random.one_of({50, 60, 70, 75, 80, 85, 85, 85, 90, 95})) / 100);
  it.hosts = random.between(1, 3);
  it.pool_nodes = random.between(2, 5);
  it.host_nvm_bytes = random.one_of({32, 32, 48, 80}) * kMiB * choices.scale;
  it.pool_node_bytes = random.one_of({32, 32, 40, 64}) * kMiB * choices.scale;
  it.host_dram_bytes = it.host_nvm_bytes / random.one_of({8, 32});
  it.policy = choices.policy.value_or(random.one_of({"heat", "heat", "naive"}));
  it.sizes = draw_sizes(random);

  const double page_cost = it.sizes.mean_record_bytes() + kIndexBytesPerPage;
  const std::vector<double> needs = draw_needs(it, random);
  for (uint32_t host = 0; host < it.hosts; ++host) {
    const uint64_t guests = random.between(2, 4);
    const auto pages = static_cast<uint32_t>(needs[host] / page_cost / real(guests) * 8 / 3);
    for (uint64_t i = 0; i < guests; ++i) {
      const auto pattern = static_cast<AccessPattern::Kind>(random.below(AccessPattern::kKinds));
      it.guests.push_back(
          {.host = host,
           .pages = pages,
           .pattern = choices.pattern.value_or(pattern),
           .write_share = random.one_of({0.2, 0.5, 1.0}),
           .touches_per_second = real(pages) * random.one_of({0.01, 0.1, 0.25}) / choices.scale});
    }
  }
  if (needs.front() < it.fullness * real(it.host_nvm_bytes - kSetAsideBytes) &&
      random.chance(0.7)) {
    it.former_tenant_pages =
        static_cast<uint32_t>(0.7 * real(it.host_nvm_bytes) / page_cost * 8 / 3);
  }
  return it;
}

std::string DrawnScenario::describe() const {
  return fmt::format("{:.0f}% full, {} x {} MiB local, {} x {} MiB pool, {:.0f} B a page, {}",
                     100 * fullness, hosts, host_nvm_bytes / kMiB, pool_nodes,
                     pool_node_bytes / kMiB, sizes.mean_record_bytes(), policy);
}

}  // namespace tierswap::sim
