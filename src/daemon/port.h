// An address that a host daemon listens on. No guest uses it, so a daemon whose machine has lost
// its address or its name server can serve guests first, and open the port later. The name is
// looked up off the loop. Only that loop's thread may use this.
#pragma once

#include "io/linux/linux_loop.h"

namespace tierswap {

struct NameLookup;

class Port {
 public:
  using Listen = std::function<Result<>(const std::string& ip_and_port)>;

  // The address has passed the config's check. With an empty one, each call succeeds at once.
  Port(LinuxLoop& loop, std::string address);

  const std::string& address() const { return address_; }

  // These two fail with `conflict` if another socket has the port. The first only tries it.
  Task<Result<>> check();
  Task<Result<>> open(Listen listen, Time deadline = kNever);

  void open_in_background(Listen listen) { scope_.spawn(keep_trying(std::move(listen))); }

 private:
  Task<> keep_trying(Listen listen);

  LinuxLoop& loop_;
  const std::string address_;
  std::shared_ptr<NameLookup> lookup_;
  Scope scope_;
};

}  // namespace tierswap
