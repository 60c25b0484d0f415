#include "host/placement/reuse_model.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr std::array kFirstAge{0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256};

constexpr auto kColumnOfAge = [] {
  std::array<uint8_t, 256> columns{};
  for (int age = 1; age < 256; ++age) {
    columns[age] = columns[age - 1] + (age == kFirstAge[columns[age - 1] + 1] ? 1 : 0);
  }
  return columns;
}();

constexpr float kRanksPerDoubling = 4;
constexpr float kKeptEachLap = 31.F / 32;
// The prior: each cell starts as if it had seen a few pages that were reused after twice the cell's
// greatest age. So an untrained model ranks as LRU does, with streamed pages going sooner.
constexpr float kPriorUses = 4;
constexpr float kPriorStreamedCost = 0.3F;

float prior_laps(int column) { return kPriorUses * 2 * static_cast<float>(kFirstAge[column + 1]); }

uint8_t rank_of(float cost_per_lap) {
  constexpr float kTop = ReuseModel::kRanks - 1;
  return static_cast<uint8_t>(
      std::clamp(kTop + kRanksPerDoubling * std::log2(cost_per_lap), 0.F, kTop));
}

}  // namespace

void ReuseModel::observe(Kind kind, uint8_t age, float cost) {
  Cell& cell = rows_[kind.frequency][kind.streamed ? 1 : 0][kColumnOfAge[age]];
  cell.laps += 1;
  cell.cost += cost;
}

int ReuseModel::rank(Kind kind, uint8_t age) const {
  return rows_[kind.frequency][kind.streamed ? 1 : 0][kColumnOfAge[age]].rank;
}

void ReuseModel::learn() {
  for (auto& [missed, streamed] : rows_) {
    learn(missed, 1);
    learn(streamed, kPriorStreamedCost);
  }
}

void ReuseModel::learn(Row& row, float expected_cost) {
  for (int column = 0; Cell & cell : row) {
    cell.rank =
        rank_of((cell.cost + kPriorUses * expected_cost) / (cell.laps + prior_laps(column++)));
    cell.laps *= kKeptEachLap;
    cell.cost *= kKeptEachLap;
  }
}

}  // namespace tierswap
