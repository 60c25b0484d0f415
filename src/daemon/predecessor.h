// The running daemon of a node, for a process that is to replace it. Daemons are crash-only, so it
// is simply killed. It takes no part in that, and may be of any release.
#pragma once

#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap {

class Predecessor {
 public:
  // Fails unless a process holds the lock of this runtime folder.
  static Result<Predecessor> find(const std::filesystem::path& runtime);

  // Makes this the main process of its systemd service, if it has one. Then it kills the other,
  // waits for its end however long that takes, and returns the folder's lock.
  Result<Fd> replace() const;

 private:
  std::filesystem::path lock_file_;
  Fd process_;  // A pidfd, since the number could pass to another process.
};

}  // namespace tierswap
