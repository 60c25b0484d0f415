// Reads single keys from the terminal, without echo, for as long as it exists. It does nothing
// unless the process has a terminal's foreground.
#pragma once

#include <termios.h>

#include <optional>

#include "base/units.h"

namespace tierswap {

class Keyboard {
 public:
  Keyboard();
  Keyboard(const Keyboard&) = delete;
  ~Keyboard();

  // Waits that long, unless q or Ctrl-C is pressed.
  bool quits_within(Duration time) const;

 private:
  std::optional<termios> saved_;
};

}  // namespace tierswap
