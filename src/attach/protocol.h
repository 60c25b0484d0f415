// How a memory guest attaches, over its VM's Unix socket. The guest sends a Hello with descriptors.
// The daemon answers with a Reply, and sends a second one only to stop the guest. A guest hangs
// up only when it is finished with its memory; when the daemon hangs up, the guest attaches again.
//
// For its whole life a guest holds a lock on a file beside the socket. So no other guest can attach
// while the daemon restarts, and a new daemon can tell whether to expect it.
#pragma once

#include <array>
#include <vector>

#include "base/limits.h"
#include "io/linux/fd.h"

namespace tierswap::attach {

struct Hello {
  static constexpr std::array<char, 8> kMagic{'t', 's', 'w', 'p', 'm', 'e', 'm', '2'};

  std::array<char, 8> magic = kMagic;  // It ends in the version.
  uint64_t address = 0;
  uint64_t free_window = 0;  // See Userfaultfd::Region.
  uint32_t pages = 0;
  uint32_t resident_limit = 0;
};

// The descriptors, in order. All but the userfaultfd are sealed memfds, and the last is optional.
// Only the daemon uses the pager state. The guest just keeps it open, for the next daemon.
enum Descriptor : uint8_t { kMemory, kUserfaultfd, kPagerState, kAccessedBits, kMaxDescriptors };

constexpr uint64_t bitmap_bytes(uint32_t pages) { return round_up(divide_up(pages, 8), kPageSize); }
constexpr uint64_t pager_state_bytes(uint32_t pages) { return kPageSize + bitmap_bytes(pages); }

struct Request {
  Hello hello;
  std::vector<Fd> descriptors;
};

Result<> send_hello(const Fd& socket, const Hello& hello, const std::vector<int>& descriptors);
// For a socket that is readable. Checks the form of the message, not the descriptors.
Result<Request> receive_hello(const Fd& socket);

// Success admits the guest, and an error refuses or stops it. Never blocks.
void send_reply(const Fd& socket, const Result<>& reply);
// Waits for a reply. A hang-up is `unreachable`.
Result<> receive_reply(const Fd& socket);

inline std::string lock_path(const std::string& socket_path) { return socket_path + ".lock"; }
[[nodiscard]] bool take_lock(const Fd& file);
bool is_locked(const Fd& file);

}  // namespace tierswap::attach
