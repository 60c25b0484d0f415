// `churn MIB` runs inside the guest. It fills that much memory, and then does one round for each
// "round" that it reads: every word is checked, and half the pages get new contents. It runs a
// thread on each processor, and exits at the first wrong word or at any other input.
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <memory>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

constexpr size_t kWords = 512;
constexpr size_t kRunPages = 32;  // Runs are visited in a new order each round.
constexpr size_t kPagesPerMib = 256;

struct alignas(4096) Page {
  uint64_t words[kWords];
};

// No two pages or versions are alike, and each compresses to about a half.
class Contents {
 public:
  Contents(uint64_t seed, size_t page, uint32_t version) : state_(seed ^ page << 20 ^ version) {}

  uint64_t word(size_t index) {
    if (index < kWords / 2) state_ = (state_ ^ state_ >> 29) * 0x9e3779b97f4a7c15 + 1;
    return state_;
  }

 private:
  uint64_t state_;
};

class Churn {
 public:
  explicit Churn(size_t pages)
      : pages_(std::make_unique_for_overwrite<Page[]>(pages)),
        versions_(pages),
        runs_(pages / kRunPages) {
    std::iota(runs_.begin(), runs_.end(), 0);
  }

  void do_round() {
    std::ranges::shuffle(runs_, random_);
    salt_ = random_();
    next_ = 0;
    std::vector<std::jthread> threads(std::thread::hardware_concurrency());
    for (std::jthread& thread : threads) thread = std::jthread(&Churn::work, this);
  }

 private:
  void work() {
    for (size_t turn = next_++; turn < runs_.size(); turn = next_++) {
      if (turn == runs_.size() / 8) std::puts("churn: under way");
      for (size_t i = 0; i < kRunPages; ++i) visit(runs_[turn] * kRunPages + i);
    }
  }

  void visit(size_t page) {
    if (versions_[page] > 0) check(page);
    if (versions_[page] > 0 && Contents(salt_, page, 0).word(0) >> 63 == 0) return;
    Contents contents(seed_, page, ++versions_[page]);
    for (size_t i = 0; i < kWords; ++i) pages_[page].words[i] = contents.word(i);
  }

  void check(size_t page) const {
    Contents contents(seed_, page, versions_[page]);
    for (size_t i = 0; i < kWords; ++i) {
      if (pages_[page].words[i] == contents.word(i)) continue;
      std::printf("churn: WRONG word %zu of page %zu\n", i, page);
      std::_Exit(EXIT_FAILURE);
    }
  }

  std::mt19937_64 random_{std::random_device()()};
  const uint64_t seed_ = random_();
  uint64_t salt_ = 0;
  std::unique_ptr<Page[]> pages_;
  std::vector<uint32_t> versions_;  // Zero until the page is filled.
  std::vector<size_t> runs_;
  std::atomic<size_t> next_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return EXIT_FAILURE;
  Churn churn(std::stoul(argv[1]) * kPagesPerMib);
  std::string order;
  do {
    churn.do_round();
    std::puts("churn: all right");
  } while (std::getline(std::cin, order) && order == "round");
}
