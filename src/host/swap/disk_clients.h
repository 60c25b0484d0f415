// The processes that use one VM's swap disk. It belongs to the VM's loop.
//
// After a restart of the daemon, QEMU connects again only when its guest next touches the disk,
// which may take days. So the process ids are also kept in a file beside the socket, and a client
// of an earlier daemon counts as a user until it has connected again or has exited.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>

#include "base/result.h"
#include "io/linux/fd.h"

namespace tierswap {

class DiskClients {
 public:
  // Loads the clients that `file` lists, and keeps it up to date from now on.
  Result<> remember_in(const std::filesystem::path& file);

  // A process that the daemon's PID namespace does not show has the id 0.
  void add(pid_t process);
  void remove(pid_t process);

  // Describes one of the clients, for an error message. Empty if there is none.
  std::optional<std::string> describe_one() const;

 private:
  void save() const;

  std::multiset<pid_t> connected_;
  std::set<pid_t> expected_;  // Connected when an earlier daemon ended, and not since.
  Fd file_;
};

}  // namespace tierswap
