// The one table of what a QEMU with paged RAM must not have. The launcher looks for each row on the
// command line, and the library refuses it in the monitor (preload/monitor_guard.h), so that a
// running guest never gets something with which it could not start again.
//
// Each row also leads to a call that the library fails. That is only the last guard: QEMU does not
// always survive a failure in the middle of a handshake.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tierswap::attach {

// What an option or a command of the monitor sets up.
enum class Subject : uint8_t { device, netdev, blockdev, object, migration };

inline constexpr const char* kMapsRam =
    "another process would map the RAM, and see zeros where pages are swapped out";
inline constexpr const char* kPinsRam = "the device could write to a page that is evicted";

struct Hazard {
  std::string name;  // Of the whole family, such as "vhost-user".
  const char* reason;
};

// Judges one property, such as `driver` and its value. A dotted key, such as `file.driver`, counts
// as its last part.
std::optional<Hazard> find_hazard(Subject subject, std::string_view key, std::string_view value);

}  // namespace tierswap::attach
