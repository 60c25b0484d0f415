#include "host/pager/reaped_ram.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "attach/memfd.h"
#include "base/units.h"

namespace tierswap {
namespace {

constexpr int64_t kPages = 5000;

// A process that only waits, and RAM that is held for it.
struct Guest {
  Guest() {
    if (pid == 0) {
      for (;;) ::pause();
    }
    Fd file = create_memfd("guest", kPages * kPageSize).value();
    const std::string contents(kPages * kPageSize, 1);
    EXPECT_EQ(::write(file.get(), contents.data(), contents.size()), std::ssize(contents));
    ram = ReapedRam::hold(std::move(file), pid).value();
  }
  Guest(const Guest&) = delete;
  ~Guest() {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }

  bool is_emptied_by_a_kill() const {
    ::kill(pid, SIGKILL);
    for (int tries = 0; tries < 30'000 && count_pages(ram->file()) > 0; ++tries)
      std::this_thread::sleep_for(1ms);
    return count_pages(ram->file()) == 0;
  }

  pid_t pid = ::fork();
  std::unique_ptr<ReapedRam> ram;
};

TEST(ReapedRamTest, OnlyThatOfAKilledGuestIsEmptied) {
  const Guest running;
  const Guest stopped;
  ::kill(stopped.pid, SIGSTOP);
  // The reaper has looked at the others between any two of these.
  for (int victims = 0; victims < 3; ++victims) EXPECT_TRUE(Guest().is_emptied_by_a_kill());
  EXPECT_EQ(count_pages(running.ram->file()), kPages);
  EXPECT_EQ(count_pages(stopped.ram->file()), kPages);
  EXPECT_TRUE(stopped.is_emptied_by_a_kill());
}

TEST(ReapedRamTest, AGuestThatTheDaemonCannotSeeIsNotTakenForDead) {
  Fd file = create_memfd("guest", kPageSize).value();
  ASSERT_EQ(::write(file.get(), "x", 1), 1);
  const auto unseen = ReapedRam::hold(std::move(file), 0).value();
  for (int victims = 0; victims < 2; ++victims) EXPECT_TRUE(Guest().is_emptied_by_a_kill());
  EXPECT_EQ(count_pages(unseen->file()), 1);
}

}  // namespace
}  // namespace tierswap
