// A private network for a local cluster, in which any node can be cut off.
//
// Each node has a network namespace, joined by a veth pair to one more in which this process stays
// for the rest of its life, and routes. A cut drops every routed packet to or from the node, in
// silence, as a pulled cable does. The node's Unix sockets still work, and this process can still
// ask it for its status. Without privilege all this happens inside a user namespace.
#pragma once

#include <map>
#include <vector>

#include "io/linux/fd.h"

namespace tierswap {

class PartitionNetwork {
 public:
  // Call it before starting any thread.
  static Result<PartitionNetwork> create(const std::vector<std::string>& nodes);

  std::string ip_of(const std::string& node) const;
  // Moves the calling process into the node's namespace.
  void enter(const std::string& node) const;

  Result<> set_cut(const std::string& node, bool cut) const;

 private:
  struct Port {
    uint32_t number = 0;
    Fd network;
  };

  Result<> add_node(const std::string& node, const Fd& hub);

  std::map<std::string, Port> ports_;
};

}  // namespace tierswap
