// How a memory guest and its daemon talk, over the VM's Unix socket. The guest sends a Hello with
// descriptors, and the daemon's first Notice admits or refuses it. After that the guest sends only
// ranges to free, one at a time, and the daemon only notices. A guest hangs up only when it is
// finished with its memory. When the daemon hangs up, the guest attaches again, and repeats a free
// that had no answer.
//
// For its whole life a guest holds a lock on a file beside the socket. So no other guest can attach
// while the daemon restarts, and a new daemon can tell whether to expect it.
#pragma once

#include <array>
#include <vector>

#include "base/ids.h"
#include "base/limits.h"
#include "io/linux/fd.h"

namespace tierswap::attach {

struct Hello {
  static constexpr std::array<char, 8> kMagic{'t', 's', 'w', 'p', 'm', 'e', 'm', '4'};

  std::array<char, 8> magic = kMagic;  // It ends in the version.
  uint64_t address = 0;
  uint32_t pages = 0;
  uint32_t resident_limit = 0;
};

// The descriptors, in order. All but the userfaultfd are sealed memfds.
// Only the daemon uses the pager state and the versions. The guest just keeps them open, for the
// next daemon. The versions of a guest that brings no memfd for them are kept beside the socket.
enum Descriptor : uint8_t { kMemory, kUserfaultfd, kPagerState, kVersions, kMaxDescriptors };
inline constexpr size_t kRequiredDescriptors = kVersions;

constexpr uint64_t bitmap_bytes(uint32_t pages) { return round_up(divide_up(pages, 8), kPageSize); }
constexpr uint64_t pager_state_bytes(uint32_t pages) { return kPageSize + 2 * bitmap_bytes(pages); }
constexpr uint64_t versions_bytes(uint32_t pages) {
  return round_up(pages * sizeof(Version), kPageSize);
}
// Where the FaultStamps of io/fault_step.h lie in the pager state.
inline constexpr uint64_t kFaultStampsOffset = kPageSize - 256;

struct Request {
  Hello hello;
  std::vector<Fd> descriptors;
};

Result<> send_hello(const Fd& socket, const Hello& hello, const std::vector<int>& descriptors);
// For a socket that is readable. Checks the form of the message, not the descriptors.
Result<Request> receive_hello(const Fd& socket);

struct Notice {
  enum class Kind : uint8_t {
    admitted,  // The guest may call MADV_HUGEPAGE on the pages, which are all or none.
    freed,     // The range that the guest last sent now reads as zeros.
    unmap,     // The guest should call MADV_DONTNEED on the pages, which keeps their contents.
    released,  // No page is swapped out. The guest closes its userfaultfd, and needs no daemon
               // again.
  };

  Kind kind = Kind::admitted;
  PageRange pages;
};

// An error refuses or stops the guest. It never blocks.
void send_notice(const Fd& socket, const Result<Notice>& notice);
// Waits for a notice. A hang-up is `unreachable`.
Result<Notice> receive_notice(const Fd& socket);
// Whether the guest has left so many notices unread that only necessary ones should be added.
bool has_backlog(const Fd& socket);

void send_free(const Fd& socket, PageRange pages);
// Never blocks. It fails with `not_found` if none is waiting, and `unreachable` after a hang-up.
Result<PageRange> receive_free(const Fd& socket);

inline std::string lock_path(const std::string& socket_path) { return socket_path + ".lock"; }
inline std::string versions_path(const std::string& socket_path) {
  return socket_path + ".versions";
}
Result<> take_lock(const Fd& file);  // It fails with `conflict` only if another guest has it.
bool is_locked(const Fd& file);

}  // namespace tierswap::attach
