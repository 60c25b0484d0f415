// Reserves ports for one local cluster for as long as it runs, including those of nodes that are
// down. Other clusters on the machine respect the reservations, and the kernel gives a reserved
// port neither to an outgoing connection nor to a program that asks for any port.
#pragma once

#include <map>
#include <random>

#include "io/linux/fd.h"

namespace tierswap {

// Whether any process has reserved that address's port.
bool is_reserved(const std::string& address);

class PortAllocator {
 public:
  // A free address at this IP; empty if there is none.
  std::string pick(const std::string& ip);

  // For an address picked in an earlier run. Fails if another cluster has it now.
  Result<> reclaim(const std::string& address);

 private:
  struct Reservation {
    Fd claim;        // Against other clusters.
    Fd placeholder;  // Against the kernel's own choice of ports.
  };

  std::map<uint16_t, Reservation> reserved_;
  std::random_device random_;
};

}  // namespace tierswap
