// Who is at the other end of a connection to one of a VM's sockets. It is a plain value.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

struct ClientProcess {
  // Call it as soon as the connection is accepted, before the process id can be given out again.
  // Empty if the process has exited.
  static std::optional<ClientProcess> of(const Fd& socket);
  static uint64_t own_namespace();  // The inode of the caller's PID namespace.

  bool is_visible() const { return id > 0 && numbered_in == own_namespace(); }
  // Root and the daemon's own user, who could read the daemon's memory anyway.
  bool is_privileged() const;
  // In doubt it is alive, since a VM that merely seems to be in use is the safe mistake.
  bool may_be_alive() const;
  bool is_stopped() const;  // By a signal, a debugger or its cgroup. False if /proc does not say.
  // Processes without an id can be told apart only by their users, and those whose ids are of two
  // namespaces by their users and starts.
  bool is_same(const ClientProcess& other) const;
  std::vector<std::string> command_line() const;  // Empty if /proc does not say.
  // Whether it is a QEMU whose guest comes from a migration. False if /proc does not say.
  bool has_incoming_guest() const;
  std::string name() const;
  Duration age() const;  // Zero if /proc does not say.
  // Never hits a later process that has its id. It succeeds if the process has exited.
  Result<> kill() const;
  // Has the kernel kill it, and the children that it starts, only after ordinary processes. An
  // adjustment that its operator has made stands. It needs CAP_SYS_RESOURCE, as the daemon's own
  // shield does, whose failure has been logged.
  void shield_from_oom_killer() const;

  pid_t id = 0;          // Zero if the daemon's PID namespace does not show it.
  uint64_t started = 0;  // In ticks since the machine booted. Zero if /proc does not say.
  uid_t user = 0;
  uint64_t numbered_in =
      own_namespace();  // That of the daemon which saw it. `id` holds only there.
};

}  // namespace tierswap
