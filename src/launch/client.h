// Asks the host daemon of this machine for a guest's VM. It needs no key, no etcd and no network.
#pragma once

#include <vector>

#include "launch/protocol.h"

namespace tierswap::launch {

// Where the packaged host daemon keeps its sockets.
inline constexpr const char* kDefaultSocketFolder = "/run/tierswap/host";
inline constexpr const char* kSocketFolderVariable = "TIERSWAP_SOCKETS";

// A daemon makes this file when it first starts after a boot, and removes it once it serves. So
// while it is there, the host has no paged guest, and nobody waits for a daemon that has ended.
inline std::filesystem::path never_served_in(const std::filesystem::path& folder) {
  return folder / "never-served";
}

// Blocks for as long as the daemon is down, recovering or busy. A trial cluster has several hosts
// on one machine, each with a socket folder. The one that has the VM then answers for all. A guest
// that need not be paged stops waiting once this program no longer stands in for QEMU.
Result<Vm> ask_host(const std::vector<std::filesystem::path>& folders, const Request& request);

// Fails if no daemon runs there or has served since the machine booted, or this process may not
// call it. It does not wait for one that is down.
Result<> check_is_set_up(const std::filesystem::path& folder);

// Has the host take back what it has lent of the memory that an unpaged guest will need, and waits
// while that goes on. It fails if the host cannot, and the machine lacks that memory.
Result<> await_room(const std::filesystem::path& folder, uint64_t ram_bytes);
// The daemon's answer while it is worth waiting, and the error once it is not.
inline constexpr const char* kIsTakingBackLoans = "paged guests are repaying their loans";
std::string lacks_room_for(uint64_t ram_bytes, const std::string& why);

// Returns once the daemon serves. It fails only if that daemon cannot be asked.
Result<> await_host(const std::filesystem::path& folder);

}  // namespace tierswap::launch
