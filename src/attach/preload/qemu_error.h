// Fails one of QEMU's calls that report through an `Error**`.
#pragma once

#include <string>

extern "C" [[gnu::weak, gnu::visibility("default")]] void error_setg_internal(
    void** error, const char* file, int line, const char* function, const char* format, ...);

namespace tierswap::preload {

inline void set_qemu_error(void** error, const std::string& message) {
  error_setg_internal(error, __FILE__, __LINE__, "", "%s", message.c_str());
}

}  // namespace tierswap::preload
