#include "attach/preload/plugged_ram.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/mman.h>

#include "attach/launch_message.h"
#include "attach/tuning.h"
#include "base/limits.h"

namespace tierswap::preload {

// A gap follows each block, since QEMU unmaps what it takes for the rest of its own reservation.
char* PluggedRam::find_room(size_t bytes) {
  const std::scoped_lock lock(mutex_);
  const auto after = [](char* end) {
    const auto address = reinterpret_cast<uintptr_t>(end);
    return end + (round_up(address, kHugePageSize) + kHugePageSize - address);
  };
  char* first = after(room_.data());
  for (const auto& [address, block] : blocks_) {
    if (after(first + bytes) <= address) break;
    first = after(std::to_address(block->bytes().end()));
  }
  return after(first + bytes) <= std::to_address(room_.end()) ? first : nullptr;
}

Result<void*> PluggedRam::plug(size_t bytes) {
  char* address = find_room(bytes);
  if (address == nullptr) return fail(Code::no_space, "it is more than the guest's maxmem allows");
  const Fd socket = launch::connect_to_launch_socket(sockets_);
  if (!socket) return fail_errno("cannot reach the host daemon");
  launch::send(socket, {.size_bytes = bytes, .use = launch::Use::plugged_ram},
               fmt::format("{}.mem{}", guest_, plugged_));
  pollfd answer{.fd = socket.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&answer, 1, tuning::kHotPlugTimeoutMs)) != 1)
    return fail(Code::unreachable, "the host daemon or etcd does not answer");
  const Result<launch::Message> vm = launch::receive(socket);
  if (!vm) return fail(vm);
  auto block = PagedMemory::attach({.socket = vm->text(),
                                    .bytes = bytes,
                                    .resident_bytes = vm->limit_bytes,
                                    .kernel_faults = true,
                                    .address = address});
  if (!block) return fail(block);
  ++plugged_;
  const std::scoped_lock lock(mutex_);
  blocks_[address] = std::move(*block);
  return address;
}

// Nothing within the room is ever unmapped, since Linux could put something else there.
void PluggedRam::unplug(const void* address) {
  std::unique_lock lock(mutex_);
  const auto block = blocks_.extract(address);
  lock.unlock();
  if (!block) return;
  const std::span<char> bytes = block.mapped()->bytes();
  std::ignore =
      ::mmap(bytes.data(), bytes.size(), PROT_NONE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

std::shared_ptr<PagedMemory> PluggedRam::block_at(const void* address) {
  const std::scoped_lock lock(mutex_);
  const auto next = blocks_.upper_bound(address);
  return next == blocks_.begin() ? nullptr : std::prev(next)->second;
}

}  // namespace tierswap::preload
