// Asks the host daemon of this machine for a guest's VM. It needs no key, no etcd and no network.
#pragma once

#include <vector>

#include "launch/protocol.h"

namespace tierswap::launch {

// Where the packaged host daemon keeps its sockets.
inline constexpr const char* kDefaultSocketFolder = "/run/tierswap/host";
inline constexpr const char* kSocketFolderVariable = "TIERSWAP_SOCKETS";

// Blocks for as long as the daemon is down, recovering or busy. A trial cluster has several hosts
// on one machine, each with a socket folder. The one that has the VM then answers for all.
Result<Vm> ask_host(const std::vector<std::filesystem::path>& folders, const Request& request);

// Fails if no daemon has run there since the machine booted, or this process may not call it. It
// does not wait for one that is down.
Result<> check_is_set_up(const std::filesystem::path& folder);

// Has the host take back what it has lent of the memory that an unpaged guest will need. It waits
// for that a limited time, and not at all for a daemon that is down.
void make_room(const std::filesystem::path& folder, uint64_t ram_bytes);

// Returns once the daemon serves. It fails only if that daemon cannot be asked.
Result<> await_host(const std::filesystem::path& folder);

}  // namespace tierswap::launch
