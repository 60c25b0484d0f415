// The RAM that this host's unpaged guests have yet to touch, and the room that it leaves for paged
// ones: in the machine, in each cgroup and on each NUMA node. They take it without asking, and
// faster than loans are repaid. Any thread may call it. Sizes are in pages.
#pragma once

#include <filesystem>

#include "base/units.h"
#include "host/pager/node_room.h"
#include "host/swap/enclosure.h"

namespace tierswap {

// One guest's.
struct UntouchedRam {
  // Linux kills a process rather than put these pages on another node.
  struct Binding {
    NodeSet nodes;
    int64_t pages = 0;
  };

  int64_t pages = 0;
  bool is_promised = false;  // `vm unpage` has reserved it. Otherwise it is only awaited.
  std::filesystem::path cgroup;
  std::vector<Binding> bindings;
};

// Says which guests have begun unpaged. Unless the next call comes by `expiry`, the readings below
// count as incomplete. Without any call there are none.
void publish_awaited_ram(std::vector<UntouchedRam> guests, Time expiry);

// Adds each binding to `awaited` of its nodes, in proportion to what they have available.
void charge_to_nodes(std::span<const UntouchedRam> guests, NodeMemories& nodes);

// This also has NodeRoom leave those guests' part of each node alone.
Result<MachineMemory> read_room_of_machine(const std::filesystem::path& socket_folder);
Result<std::vector<Enclosure>> read_room_of_cgroups(pid_t process,
                                                    const std::filesystem::path& socket_folder);
// Of the nodes to which its cpuset confines it. INT64_MAX if there is no such cpuset.
Result<int64_t> read_room_of_cpuset(pid_t process, const std::filesystem::path& socket_folder);

}  // namespace tierswap
