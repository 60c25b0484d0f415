#include "bench/console.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "replay/run_clock.h"

namespace tierswap {
namespace {

constexpr std::array kStopSignals{SIGINT, SIGTERM, SIGHUP};

std::atomic<bool> interrupted = false;

void print(const std::string& text) { std::fputs(text.c_str(), stderr); }

}  // namespace

Console::Console() : on_terminal_(isatty(STDERR_FILENO) != 0) {
  for (const int number : kStopSignals) std::signal(number, [](int) { interrupted = true; });
}

Console::~Console() {
  erase();
  for (const int number : kStopSignals) std::signal(number, SIG_DFL);
}

void Console::erase() const {
  if (on_terminal_) print("\r\033[K");
}

bool Console::progress(const std::string& doing) {
  if (const Time now = real_now(); now >= next_line_) {
    next_line_ = now + (on_terminal_ ? 100ms : 5s);
    erase();
    print(on_terminal_ ? doing : doing + "\n");
  }
  return !interrupted;
}

void Console::say(const std::string& line) {
  erase();
  print(line + "\n");
}

}  // namespace tierswap
