// `tierswap assess` sees the pages that a guest touches, under KVM and without. `make test-kernels`
// runs this on Debian's kernels.
#include "assess/sampled_ram.h"

#include <gtest/gtest.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <cstring>

#include "attach/memfd.h"
#include "base/limits.h"
#include "kvm/virtual_cpu.h"

namespace tierswap {
namespace {

struct Guest {
  bool has_kvm;
  bool has_huge_pages;
};

class SampledRamTest : public testing::TestWithParam<Guest> {
 protected:
  static constexpr PageNo kPages = 32 * kPagesPerHugePage;

  void SetUp() override {
    const auto address = reinterpret_cast<uint64_t>(memory_.bytes().data());
    ram_ = memory_.bytes().subspan(round_up(address, kHugePageSize) - address, kPages * kPageSize);
    ASSERT_EQ(::madvise(ram_.data(), ram_.size(), MADV_DONTFORK), 0);
    if (GetParam().has_huge_pages) ::madvise(ram_.data(), ram_.size(), MADV_HUGEPAGE);
    for (PageNo page = 0; page < kPages; ++page) std::memcpy(at(page), &kWord, sizeof kWord);
    ::madvise(ram_.data(), ram_.size(), MADV_HUGEPAGE);
    if (::geteuid() != 0) GTEST_SKIP() << "it takes root";
    if (GetParam().has_kvm) {
      if (const Result<> works = VirtualCpu::probe(); !works) GTEST_SKIP() << works.error().message;
      processor_ = VirtualCpu::create(ram_).value();
    }
    touch_every(1);
    auto opened = SampledRam::open(::getpid());
    if (!opened && opened.error().message.contains("nested paging"))
      GTEST_SKIP() << opened.error().message;
    sample_ = std::move(opened).value();
  }

  char* at(PageNo page) const { return &ram_[page * kPageSize]; }

  // Loads and stores in turn.
  void touch_every(PageNo stride) const {
    for (PageNo page = 0; page < kPages; page += stride) {
      const bool stores = page / stride % 2 == 0;
      auto* word = reinterpret_cast<volatile uint64_t*>(at(page));
      if (processor_) {
        processor_->load(page, stores).value();
        word = reinterpret_cast<uint64_t*>(processor_->buffer());
      } else if (stores) {
        *word = *word;
      }
      ASSERT_EQ(*word, kWord);
    }
  }

  // A range is left out while compaction moves one of its pages.
  Result<SampledRam::Reading> begin() const {
    Result<SampledRam::Reading> first = sample_->begin();
    for (int tries = 0; tries < 10 && first && first->represented < kPages; ++tries)
      first = sample_->begin();
    return first;
  }

  // khugepaged may rejoin some ranges at any time, and a reading during that is not of one moment.
  double idle_share() const {
    SampledRam::Reading reading = sample_->read().value();
    for (uint64_t before = UINT64_MAX; before != reading.rejoined;) {
      before = reading.rejoined;
      reading = sample_->read().value();
    }
    return static_cast<double>(reading.idle) /
           static_cast<double>(reading.sampled - reading.rejoined);
  }

  static constexpr uint64_t kWord = 0x0123456789abcdef;
  AnonymousMemory memory_{kPages * kPageSize + kHugePageSize, AnonymousMemory::Sharing::none};
  std::span<char> ram_;
  std::unique_ptr<VirtualCpu> processor_;
  std::unique_ptr<SampledRam> sample_;
};

TEST_P(SampledRamTest, SeesEachSmallPageThatIsTouchedInEachWindow) {
  for (int window = 0; window < 2; ++window) {
    const Result<SampledRam::Reading> first = begin();
    if (failed_with(first, Code::io)) GTEST_SKIP() << first.error().message;
    EXPECT_EQ(first.value().represented, kPages);
    EXPECT_NEAR(idle_share(), 1, 0.02);
    touch_every(16);
    touch_every(16);
    EXPECT_NEAR(idle_share(), 15.0 / 16, 0.02);
    touch_every(2);
    EXPECT_NEAR(idle_share(), 0.5, 0.02);
    touch_every(1);
    EXPECT_NEAR(idle_share(), 0, 0.02);
  }
}

TEST_P(SampledRamTest, GoesOnUnderKvmOrSaysSoWhenTheSampleIsRejoined) {
  const Result<SampledRam::Reading> first = sample_->begin();
  if (failed_with(first, Code::io)) GTEST_SKIP() << first.error().message;
  touch_every(16);
  EXPECT_NEAR(idle_share(), 15.0 / 16, 0.02);
  if (::madvise(ram_.data(), ram_.size(), MADV_COLLAPSE) != 0)
    GTEST_SKIP() << "no huge pages are free";
  touch_every(64);
  if (!GetParam().has_kvm) {
    EXPECT_EQ(sample_->read().value().rejoined, first.value().sampled);
    return;
  }
  EXPECT_NEAR(idle_share(), 15.0 / 16, 0.02);
  touch_every(2);
  EXPECT_NEAR(idle_share(), 0.5, 0.02);
}

INSTANTIATE_TEST_SUITE_P(, SampledRamTest,
                         testing::Values(Guest{true, true}, Guest{true, false}, Guest{false, true},
                                         Guest{false, false}),
                         [](const auto& info) {
                           return std::string(info.param.has_kvm ? "Kvm" : "Emulated") +
                                  (info.param.has_huge_pages ? "Huge" : "Small");
                         });

}  // namespace
}  // namespace tierswap
