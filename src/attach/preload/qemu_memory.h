// Reads a structure of QEMU's through a pointer that may lead nowhere.
#pragma once

#include <sys/uio.h>
#include <unistd.h>

#include <optional>
#include <utility>

#include "attach/preload/guest_ram.h"

namespace tierswap::preload {

// The guest's RAM counts as nowhere, since reading it could wait for the daemon.
template <class T>
std::optional<T> peek(const void* address) {
  T value;
  const iovec to{&value, sizeof value};
  const iovec from{const_cast<void*>(address), sizeof value};  // NOLINT(*-const-cast)
  if (address == nullptr || is_ram(address) ||
      std::cmp_not_equal(::process_vm_readv(::getpid(), &to, 1, &from, 1, 0), sizeof value)) {
    return std::nullopt;
  }
  return value;
}

}  // namespace tierswap::preload
