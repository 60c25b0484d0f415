// Prints a run's progress on stderr, and tells the run when the user has interrupted it. While a
// Console exists, SIGINT, SIGTERM and SIGHUP ask the run to stop instead of ending the process.
#pragma once

#include <string>

#include "base/units.h"

namespace tierswap {

class Console {
 public:
  Console();
  Console(const Console&) = delete;
  ~Console();

  // On a terminal it replaces the last one; elsewhere a line is printed every few seconds.
  // Returns false once the run has been interrupted.
  bool progress(const std::string& doing);
  // A line that stays.
  void say(const std::string& line);

 private:
  void erase() const;

  const bool on_terminal_;
  Time next_line_{};
};

}  // namespace tierswap
