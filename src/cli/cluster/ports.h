// Reserves ports for one local cluster for as long as it runs, including those of nodes that are
// down. Other clusters on the machine respect the reservations, and the ports lie outside the range
// that the kernel gives to outgoing connections.
#pragma once

#include <map>
#include <random>

#include "io/linux/fd.h"

namespace tierswap {

class PortAllocator {
 public:
  // A free address at this IP; empty if there is none.
  std::string pick(const std::string& ip);

  // For an address picked in an earlier run. Fails if another cluster has it now.
  Result<> reclaim(const std::string& address);

 private:
  std::map<uint16_t, Fd> claims_;
  std::random_device random_;
};

}  // namespace tierswap
