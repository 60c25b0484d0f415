#include "sim/space/access_pattern.h"

#include <array>

namespace tierswap::sim {
namespace {

constexpr uint64_t kScatteringPrime = 2654435761;
constexpr uint64_t kTouchesPerSweptPage = 4;

}  // namespace

AccessPattern::Touch AccessPattern::next(Random& random) {
  const PageNo page = next_page(random);
  ++touches_;
  return {page, random.chance(write_share_)};
}

PageNo AccessPattern::next_page(Random& random) {
  const uint32_t working_set = pages_ * 2 / 5;
  switch (kind_) {
    case Kind::uniform:
    case Kind::read_only:
      return random.below(pages_);
    case Kind::skewed:
      return random.below(1 + random.below(pages_)) * kScatteringPrime % pages_;
    case Kind::ring:
      return touches_ % pages_;
    case Kind::shifting:
      return (touches_ / (pages_ / 2) * working_set + random.below(working_set)) % pages_;
    case Kind::sweep:
      if (touches_ % kTouchesPerSweptPage != 0) return random.below(working_set);
      return working_set + touches_ / kTouchesPerSweptPage % (pages_ - working_set);
  }
  std::unreachable();
}

std::string_view name_of(AccessPattern::Kind kind) {
  constexpr std::array<std::string_view, AccessPattern::kKinds> kNames{
      "uniform", "skewed", "ring", "read-only", "shifting", "sweep"};
  return kNames.at(std::to_underlying(kind));
}

}  // namespace tierswap::sim
