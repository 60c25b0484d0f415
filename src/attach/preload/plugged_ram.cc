#include "attach/preload/plugged_ram.h"

#include <poll.h>

#include <thread>

#include "attach/launch_message.h"
#include "attach/tuning.h"
#include "base/limits.h"

namespace tierswap::preload {
namespace {

using Clock = std::chrono::steady_clock;

Result<launch::Message> ask_once(const std::filesystem::path& sockets, const std::string& name,
                                 size_t bytes, Duration patience) {
  const Fd socket = launch::connect_to_launch_socket(sockets);
  if (!socket)
    return fail(Code::unreachable, fail_errno("cannot reach the host daemon").error().message);
  launch::send(socket, {.size_bytes = bytes, .use = launch::Use::plugged_ram}, name);
  pollfd answer{.fd = socket.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&answer, 1, static_cast<int>(patience / 1ms))) != 1)
    return fail(Code::unreachable, "the host daemon or etcd does not answer");
  return launch::receive(socket);
}

// The daemon may be reloading.
Result<launch::Message> ask_host(const std::filesystem::path& sockets, const std::string& name,
                                 size_t bytes) {
  Duration left = tuning::kHotPlugTimeoutMs * 1ms;
  for (const Time deadline = Clock::now() + left;;) {
    const Result<launch::Message> vm = ask_once(sockets, name, bytes, left);
    if (!failed_with(vm, Code::unreachable)) return vm;
    std::this_thread::sleep_for(tuning::kGuestReconnectDelayMs * 1ms);
    left = deadline - Clock::now();
    if (left <= 0ms) return vm;
  }
}

}  // namespace

Result<void*> PluggedRam::plug(size_t bytes) {
  // A gap follows each block, since QEMU unmaps what it takes for the rest of its own reservation.
  const auto end_of_last = reinterpret_cast<uintptr_t>(unused_.data());
  const size_t gap = round_up(end_of_last, kHugePageSize) + kHugePageSize - end_of_last;
  if (gap + bytes + 2 * kHugePageSize > unused_.size()) {
    return fail(Code::no_space,
                "it is far more than the guest's maxmem, or earlier DIMMs have used up the "
                "addresses for it; migrate or restart the guest to get new ones");
  }
  const Result<launch::Message> vm = ask_host(sockets_, launch::dimm_name(guest_, plugged_), bytes);
  if (!vm) return fail(vm);
  char* const address = unused_.data() + gap;
  unused_ = unused_.subspan(gap + bytes);  // Even an attempt that fails may have reached a pager.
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

// The block is destroyed outside the lock, since its munmap() calls come back here.
void PluggedRam::unplug(const void* address) {
  std::unique_lock lock(mutex_);
  const auto block = blocks_.extract(address);
  lock.unlock();
}

std::shared_ptr<PagedMemory> PluggedRam::block_at(const void* address) {
  const std::scoped_lock lock(mutex_);
  const auto next = blocks_.upper_bound(address);
  return next == blocks_.begin() ? nullptr : std::prev(next)->second;
}

std::vector<std::shared_ptr<PagedMemory>> PluggedRam::blocks() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<PagedMemory>> all;
  for (const auto& [address, block] : blocks_) all.push_back(block);
  return all;
}

}  // namespace tierswap::preload
