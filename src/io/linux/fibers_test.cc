#include "io/linux/fibers.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <fstream>

#include "base/limits.h"
#include "io/linux/disk_calls.h"
#include "io/linux/fd.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using testing::ElementsAre;

// Readable until it has been taken so many times.
Fd counter(unsigned count) { return Fd(::eventfd(count, EFD_SEMAPHORE | EFD_NONBLOCK)); }

void take(const Fd& counter) {
  eventfd_t one = 0;
  EXPECT_EQ(::eventfd_read(counter.get(), &one), 0);
}

TEST(Fibers, JobsEndInTheOrderOfTheirAnswers) {
  const Fd requests = counter(4);
  const std::array answers{counter(0), counter(0), counter(0), counter(1)};
  constexpr std::array kAnsweredNext{2, 0, 3, 1};
  int started = 0;
  std::vector<int> ended;
  Fibers fibers(requests.get(), 4, [&] {
    take(requests);
    const int job = started++;
    wait_for({.readable = answers[job].get()});
    ended.push_back(job);
    return ::eventfd_write(answers[kAnsweredNext[job]].get(), 1) == 0;
  });
  EXPECT_TRUE(fibers.run());
  EXPECT_THAT(ended, ElementsAre(3, 1, 0, 2));
}

TEST(Fibers, NoMoreJobsOverlapThanAllowed) {
  const Fd requests = counter(20);
  int started = 0;
  int ended = 0;
  Fibers fibers(requests.get(), 3, [&] {
    take(requests);
    EXPECT_LE(++started - ended, 3);
    wait_for({.is_over = [&] { return started >= 3; }});
    const Time until = std::chrono::steady_clock::now() + 1ms;
    wait_for({.until = until});
    EXPECT_GE(std::chrono::steady_clock::now(), until);
    return ++ended < 20;
  });
  while (fibers.run()) EXPECT_EQ(started, ended);
}

TEST(Fibers, AfterAJobHasFailedOthersEndButNoneStarts) {
  const Fd requests = counter(1);
  int started = 0;
  int ended = 0;
  Fibers fibers(requests.get(), 8, [&] {
    if (++started == 3) return false;
    wait_for({.is_over = [&] { return started >= 3; }});
    wait_for({.until = std::chrono::steady_clock::now() + 1ms});
    ++ended;
    return true;
  });
  EXPECT_FALSE(fibers.run());
  EXPECT_EQ(started, 3);
  EXPECT_EQ(ended, 2);
}

TEST(Fibers, ReadsThatShareTheThreadsRingEachGetTheirOwnBytes) {
  constexpr int kPages = 200;
  const auto page = [](uint64_t number) { return Bytes(kPageSize, static_cast<char>(number)); };
  const ScratchFolder folder;
  const std::filesystem::path path = folder / "pages";
  for (int i = 0; i < kPages; ++i) std::ofstream(path, std::ios::app) << page(i);
  const Fd file(::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!file || !read_together(file.get(), {}, kPageSize, [] {}))
    GTEST_SKIP() << "it takes direct I/O and io_uring";

  const Fd requests = counter(kPages);
  uint64_t started = 0;
  Fibers fibers(requests.get(), 8, [&] {
    take(requests);
    NvmRead one{started * kPageSize, kPageSize};
    NvmRead other{++started * 7 % kPages * kPageSize, kPageSize};
    std::array reads{&one, &other};
    EXPECT_TRUE(read_together(file.get(), reads, kPageSize, [] {}));
    for (const NvmRead* read : reads) EXPECT_EQ(read->data, page(read->offset / kPageSize));
    return started < kPages;
  });
  while (fibers.run()) {
  }
}

}  // namespace
}  // namespace tierswap
