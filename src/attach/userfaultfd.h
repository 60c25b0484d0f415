// Wraps the kernel's userfaultfd, for one region of the address space of the process that
// made it. Any thread of any process that holds the descriptor may use it.
#pragma once

#include <linux/userfaultfd.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <span>

#include "base/ids.h"
#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

class Userfaultfd {
 public:
  struct Region {
    uint64_t address = 0;
    uint32_t pages = 0;
  };

  // Among the flags with which it makes one. The kernel ignores these bits, and a seccomp filter
  // tells it by them from QEMU.
  static constexpr uint64_t kOwnCallMark = uint64_t{0x74737770} << 32;

  // Registers this process's shared mapping for missing-page faults and write-protect faults.
  static Result<Userfaultfd> create(Region region, bool kernel_faults);
  // Takes a descriptor from another process, if it is a userfaultfd.
  static Result<Userfaultfd> adopt(Fd fd, Region region);

  int fd() const { return fd_.get(); }
  uint32_t pages() const { return region_.pages; }

  uint64_t address() const { return region_.address; }

  // Takes the waiting events. Never blocks.
  Result<std::span<uffd_msg>> read(std::span<uffd_msg> into) const;
  // Empty for any other kind of event, and for a fault outside the region.
  std::optional<PageNo> faulted_page(const uffd_msg& event) const;

  // Empties a page that is in the way of a copy, or says why the copy must fail.
  using MakeHole = std::function<Result<>(PageNo)>;

  // As in GuestMemory.
  Result<> copy(PageNo first, ByteView contents, bool is_protected = false,
                const MakeHole& make_hole = {}) const;
  bool set_protected(PageRange pages, bool on) const;
  void wake(PageRange pages) const;

  // Maps the first of these pages of the file and as many more as it can, writable, and wakes them.
  // It fails with `lost` at a hardware memory error.
  Result<> map_present(PageRange pages) const;

  // While pages are not registered, a touch fills a hole with zeros, and none can be protected.
  bool set_registered(PageRange pages, bool on) const;
  // Registers all pages for minor faults too, as set_registered() then does.
  bool add_minor_faults() const;

  // Linux lets a userfaultfd change whatever is registered at its addresses, even with another one.
  // Call this before the guest can use them anew. Once it returns, every change fails.
  void leave_region();

 private:
  struct Gate {
    std::shared_mutex in_use;
    std::atomic<bool> is_shut = false;
    std::atomic<bool> wants_minor_faults = false;
  };

  int change(unsigned long command, void* request) const;
  Userfaultfd(Fd fd, Region region) : fd_(std::move(fd)), region_(region) {}
  uffdio_range range_of(PageRange pages) const;

  Fd fd_;
  Region region_;
  std::unique_ptr<Gate> gate_ = std::make_unique<Gate>();
};

}  // namespace tierswap
