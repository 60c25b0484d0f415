// What `tierswap run` tells the library that it preloads into a hypervisor, through the
// environment.
#pragma once

#include <csignal>

namespace tierswap::preload {

inline constexpr const char* kLibrary = "libtierswap-preload.so";

inline constexpr const char* kSocket = "TIERSWAP_MEMORY_SOCKET";
inline constexpr const char* kResidentBytes = "TIERSWAP_RESIDENT_BYTES";
// A smaller mapping is a device's memory or a ROM, and is left alone.
inline constexpr const char* kMinRamBytes = "TIERSWAP_MIN_RAM_BYTES";
// This process gets kRamFoundSignal when the RAM has been found.
inline constexpr const char* kRunner = "TIERSWAP_RUNNER";
inline constexpr int kRamFoundSignal = SIGUSR1;

}  // namespace tierswap::preload
