// Fails one of QEMU's calls that report through an `Error**`, in a QEMU that exports no function.
//
// In every version an Error begins with its message, is a generic one if the rest is zeros, and is
// given to free().
#pragma once

#include <array>
#include <cstdlib>
#include <cstring>
#include <string>

namespace tierswap::preload {

struct QemuError {
  char* message;
  std::array<void*, 31> rest;  // Several times what QEMU has.
};

// The message goes before that of an error which is set already.
inline void set_qemu_error(void** error, std::string message) {
  // NOLINTBEGIN(*-no-malloc)
  if (*error == nullptr) *error = std::calloc(1, sizeof(QemuError));
  char*& own = static_cast<QemuError*>(*error)->message;
  if (own != nullptr) message += own;
  std::free(own);
  // NOLINTEND(*-no-malloc)
  own = ::strdup(message.c_str());
}

}  // namespace tierswap::preload
