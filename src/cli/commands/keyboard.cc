#include "cli/commands/keyboard.h"

#include <poll.h>
#include <unistd.h>

namespace tierswap {

// Ctrl-C arrives as a key, since a signal would leave the terminal without its echo.
Keyboard::Keyboard() {
  termios mode{};
  if (::tcgetpgrp(STDIN_FILENO) != ::getpgrp() || ::tcgetattr(STDIN_FILENO, &mode) != 0) return;
  saved_ = mode;
  mode.c_lflag &= ~static_cast<tcflag_t>(ICANON | ECHO | ISIG);
  mode.c_cc[VMIN] = 1;
  ::tcsetattr(STDIN_FILENO, TCSANOW, &mode);
}

Keyboard::~Keyboard() {
  if (saved_) ::tcsetattr(STDIN_FILENO, TCSANOW, &*saved_);
}

bool Keyboard::quits_within(Duration time) const {
  using Clock = std::chrono::steady_clock;
  pollfd keys{saved_ ? STDIN_FILENO : -1, POLLIN, 0};
  for (const Time end = Clock::now() + time; time > 0s; time = end - Clock::now()) {
    if (::poll(&keys, 1, static_cast<int>(time / 1ms) + 1) <= 0 || !saved_) continue;
    cc_t key = 0;
    if (::read(STDIN_FILENO, &key, 1) != 1 || key == 'q' || key == saved_->c_cc[VINTR]) return true;
  }
  return false;
}

}  // namespace tierswap
