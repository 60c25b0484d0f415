#include "attach/paged_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>

#include "attach/daemon_link.h"
#include "attach/ram_lease.h"
#include "attach/tell_user.h"
#include "attach/userfaultfd.h"

namespace tierswap {
namespace {

struct SharedFile {
  Fd fd;
  Mapping mapping;
};

Result<SharedFile> share(const char* name, uint64_t bytes, void* address) {
  Result<Fd> fd = create_memfd(name, bytes);
  if (!fd) return fail(fd);
  *fd = make_leasable(std::move(*fd));
  Result<Mapping> mapping = Mapping::without_huge_pages(*fd, bytes, address);
  if (!mapping) return fail(mapping);
  return SharedFile{std::move(*fd), std::move(*mapping)};
}

// The daemon's threads make the pages, so this thread's NUMA policy, such as that of numactl,
// applies only as the file's. A later mbind() replaces it. A kernel without NUMA fails the first
// call.
Result<> place_by_own_policy(const Mapping& memory) {
  constexpr long kMaxNodes = 1024;
  std::array<unsigned long, kMaxNodes / 64> nodes{};
  int mode = MPOL_DEFAULT;
  ::syscall(SYS_get_mempolicy, &mode, nodes.data(), kMaxNodes + 1, nullptr, 0L);
  // A loan may be more than those nodes have, and Linux kills a process for a strict policy.
  if ((mode & ~MPOL_MODE_FLAGS) == MPOL_BIND)
    mode = MPOL_PREFERRED_MANY | (mode & (MPOL_F_STATIC_NODES | MPOL_F_RELATIVE_NODES));
  if (mode == MPOL_DEFAULT || ::syscall(SYS_mbind, memory.address(), memory.bytes().size(),
                                        long{mode}, nodes.data(), kMaxNodes + 1, 0L) == 0)
    return {};
  return fail_errno("cannot give paged RAM this process's NUMA policy");
}

// Registers the memory with a new userfaultfd. Forks and core dumps are turned off for it, because
// either could turn absent pages into zeros. So could huge pages, unless the daemon allows them.
Result<Userfaultfd> register_faults(const Mapping& memory, bool kernel_faults) {
  const std::span<char> bytes = memory.bytes();
  if (::madvise(bytes.data(), bytes.size(), MADV_DONTFORK) != 0 ||
      ::madvise(bytes.data(), bytes.size(), MADV_DONTDUMP) != 0) {
    return fail_errno("cannot keep guest memory from forks and dumps");
  }
  const auto pages = static_cast<uint32_t>(bytes.size() / kPageSize);
  return Userfaultfd::create({memory.address(), pages}, kernel_faults);
}

void print_and_exit(const Error& reason) {
  tell_user("tierswap: the guest is stopped: {}\n", reason.message);
  ::_exit(EXIT_FAILURE);
}

}  // namespace

struct PagedMemory::Parts {
  std::optional<Userfaultfd> faults;
  SharedFile memory;
  Fd pager_state;
  Fd versions;
  std::atomic<bool> is_released = false;
  std::optional<RamLease> lease;
  std::unique_ptr<DaemonLink> link;

  // The mapping must go before the userfaultfd, without which its holes would read as zeros. The
  // daemon's copy of that can still change whatever is registered at those addresses later.
  ~Parts() {
    link.reset();
    lease.reset();
    memory.mapping.retire();
  }

  Result<> make(const Options& options, uint32_t pages) {
    auto file = share("tierswap-guest", options.bytes, options.address);
    if (!file) return fail(file);
    memory = std::move(*file);
    if (Result<> placed = place_by_own_policy(memory.mapping); !placed) return placed;
    auto registered = register_faults(memory.mapping, options.kernel_faults);
    if (!registered) return fail(registered);
    lease.emplace(memory.fd, faults.emplace(std::move(*registered)));
    auto blank = create_memfd("tierswap-pager-state", attach::pager_state_bytes(pages));
    if (!blank) return fail(blank);
    pager_state = std::move(*blank);
    blank = create_memfd("tierswap-versions", attach::versions_bytes(pages));
    if (!blank) return fail(blank);
    versions = std::move(*blank);
    return {};
  }

  std::vector<int> descriptors() const {
    // NOLINTNEXTLINE(*-optional-access)
    return {memory.fd.get(), faults->fd(), pager_state.get(), versions.get()};
  }
};

Result<> PagedMemory::probe(bool kernel_faults) {
  return Parts().make({.bytes = kPageSize, .kernel_faults = kernel_faults}, 1);
}

Result<std::unique_ptr<PagedMemory>> PagedMemory::attach(Options options) {
  if (options.bytes == 0 || options.bytes % kPageSize != 0 || options.bytes > kMaxVmBytes) {
    return fail(Code::invalid, "a guest's memory must be whole pages of 4 KiB, up to 8 TiB");
  }
  const auto pages = static_cast<uint32_t>(options.bytes / kPageSize);
  auto parts = std::make_unique<Parts>();
  if (const Result<> made = parts->make(options, pages); !made) return fail(made);
  const uint64_t limit = std::min(options.resident_bytes, options.bytes) / kPageSize;
  auto link = DaemonLink::open({
      .socket = std::move(options.socket),
      .hello = {.address = parts->memory.mapping.address(),
                .pages = pages,
                .resident_limit = static_cast<uint32_t>(limit)},
      .descriptors = parts->descriptors(),
      .on_stop = options.on_stop ? std::move(options.on_stop) : print_and_exit,
      .on_release =
          [&own = *parts] {
            own.is_released = true;
            own.lease.reset();
            own.faults.reset();
          },
      .waits_for_daemon = options.waits_for_daemon,
  });
  if (!link) return fail(link);
  parts->link = std::move(*link);
  return std::unique_ptr<PagedMemory>(new PagedMemory(std::move(parts)));
}

PagedMemory::PagedMemory(std::unique_ptr<Parts> parts)
    : parts_(std::move(parts)), bytes_(parts_->memory.mapping.bytes()) {}

PagedMemory::~PagedMemory() = default;

void PagedMemory::free(PageRange pages) {
  ensure(pages.end() * kPageSize <= bytes_.size(), "freed pages are the guest's");
  if (parts_->link->free(pages)) return;
  ::fallocate(parts_->memory.fd.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(pages.first * kPageSize),
              static_cast<off_t>(pages.count * kPageSize));
}

uint64_t PagedMemory::next_present_byte(uint64_t offset) const {
  const off_t found = ::lseek(parts_->memory.fd.get(), static_cast<off_t>(offset), SEEK_DATA);
  if (found >= 0) return found;
  return errno == ENXIO ? bytes_.size() : offset;
}

bool PagedMemory::is_released() const { return parts_->is_released; }

Result<Mapping> PagedMemory::map_notes() const {
  return Mapping::of(parts_->pager_state, attach::pager_state_bytes(bytes_.size() / kPageSize));
}

Result<Mapping> PagedMemory::map_fault_stamps() const {
  return Mapping::of(parts_->pager_state, kPageSize);
}

uint64_t PagedMemory::resident_bytes() const {
  struct stat file{};
  ensure(::fstat(parts_->memory.fd.get(), &file) == 0, "a memfd has a status");
  return file.st_blocks * kSectorSize;
}

}  // namespace tierswap
