// The blocks of memory that are plugged into a running guest. A VM's size is fixed, so each block
// gets a transient VM of its own, which ends when it is unplugged. Any thread may call it.
//
// No address is used twice: a block's pager outlives it, and Linux lets that pager's userfaultfd
// change whatever is registered at its addresses.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "attach/paged_memory.h"

namespace tierswap::preload {

class PluggedRam {
 public:
  // The blocks will lie within `room`, which is reserved. `sockets` is the host's socket folder.
  // `plugged` counts the VMs that the guest has for DIMMs already.
  PluggedRam(std::span<char> room, std::filesystem::path sockets, std::string guest,
             uint32_t plugged)
      : unused_(room), sockets_(std::move(sockets)), guest_(std::move(guest)), plugged_(plugged) {}

  // For one thread at a time. QEMU stands still meanwhile, so it waits only seconds for a daemon.
  Result<void*> plug(size_t bytes);
  void unplug(const void* address);  // Does nothing unless a block begins there.
  std::shared_ptr<PagedMemory> block_at(const void* address);  // Or the last one before it.
  std::vector<std::shared_ptr<PagedMemory>> blocks();

 private:
  std::span<char> unused_;
  const std::filesystem::path sockets_;
  const std::string guest_;
  uint32_t plugged_;
  std::mutex mutex_;  // For the rest.
  std::map<const void*, std::shared_ptr<PagedMemory>> blocks_;
};

}  // namespace tierswap::preload
