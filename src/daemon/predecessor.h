// The running daemon of a node, for a process that is to replace it. Daemons are crash-only, so it
// is simply killed. It need take no part in that, and may be of any release.
#pragma once

#include <filesystem>
#include <map>

#include "daemon/config.h"
#include "io/linux/fd.h"

namespace tierswap {

// Tells a successor which ports and which device are this process's. The successor finds them busy,
// and could not see whether they will be free once this one has ended. Call it with the node's
// lock.
void note_holdings(const StorageConfig& config);

class Predecessor {
 public:
  // Fails unless a process holds the lock of this runtime folder.
  static Result<Predecessor> find(const std::filesystem::path& runtime);

  // Both are true of a daemon that has not noted its holdings, such as one of release 0.2.0.
  bool may_hold_port(const std::string& address) const;
  bool may_hold_device(const std::filesystem::path& device) const;

  // Its listening Unix sockets whose paths have this extension, by path. While this process has
  // them, their callers wait and are not refused. None unless it may trace the other.
  std::map<std::string, Fd> share_listeners(std::string_view extension) const;

  // Makes this the main process of its systemd service, if it has one. Then it kills the other,
  // waits for its end however long that takes, and returns the folder's lock.
  Result<Fd> replace() const;

 private:
  struct Holdings {
    dev_t device = 0;
    std::vector<std::string> addresses;
  };

  std::optional<Holdings> holdings_;
  std::filesystem::path lock_file_;
  pid_t pid_ = 0;
  Fd process_;  // A pidfd, since the number could pass to another process.
};

}  // namespace tierswap
