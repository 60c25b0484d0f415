#include "attach/userfaultfd.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <fstream>

#include "attach/kernel_check.h"
#include "attach/preload_env.h"
#include "base/limits.h"

namespace tierswap {
namespace {

constexpr uint64_t kFeatures =
    UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_WP_HUGETLBFS_SHMEM | UFFD_FEATURE_THREAD_ID;
// Reading a fork's event would put a descriptor into the daemon, and the others make calls fail.
constexpr uint64_t kEventFeatures = UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP |
                                    UFFD_FEATURE_EVENT_REMOVE | UFFD_FEATURE_EVENT_UNMAP;

Result<Fd> open_userfaultfd(bool kernel_faults) {
  const uint64_t flags = Userfaultfd::kOwnCallMark | O_CLOEXEC | O_NONBLOCK |
                         (kernel_faults ? 0 : UFFD_USER_MODE_ONLY);
  Fd fd(static_cast<int>(::syscall(SYS_userfaultfd, flags)));
  if (const char* device = std::getenv(preload::kUserfaultfdDevice); !fd && device != nullptr) {
    fd =
        Fd(::ioctl(static_cast<int>(std::strtol(device, nullptr, 10)), USERFAULTFD_IOC_NEW, flags));
  }
  if (fd) return fd;
  return fail_errno(
      kernel_faults ? "userfaultfd is not allowed; let the host daemon open /dev/userfaultfd, run "
                      "with CAP_SYS_PTRACE, or set vm.unprivileged_userfaultfd=1"
                    : "userfaultfd is not allowed; a container's seccomp profile must permit it");
}

// A userfaultfd's fdinfo has a line "API: version:features:ioctls".
Result<uint64_t> features_of(const Fd& fd) {
  std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd.get()));
  if (!info && errno != ENOENT)
    return fail(Code::unreachable, "the host daemon cannot open a file");
  for (std::string line; std::getline(info, line);) {
    if (line.starts_with("API:\taa:")) return std::strtoull(&line[8], nullptr, 16);
  }
  return 0;
}

}  // namespace

Result<Userfaultfd> Userfaultfd::create(Region region, bool kernel_faults) {
  const utsname kernel = running_kernel();
  if (const Result<> fit = check_kernel(kernel.release, kernel.version); !fit) return fail(fit);
  Result<Fd> fd = open_userfaultfd(kernel_faults);
  if (!fd) return fail(fd);
  Userfaultfd made(std::move(*fd), region);
  uffdio_api api{.api = UFFD_API, .features = kFeatures};
  if (::ioctl(made.fd(), UFFDIO_API, &api) != 0 || !made.set_registered({0, region.pages}, true)) {
    return fail_errno(
        "userfaultfd cannot protect shared memory; the kernel needs CONFIG_PTE_MARKER_UFFD_WP");
  }
  return made;
}

Result<Userfaultfd> Userfaultfd::adopt(Fd fd, Region region) {
  const Result<uint64_t> features = features_of(fd);
  if (!features) return fail(features);
  if ((*features & (kFeatures | kEventFeatures)) != kFeatures) {
    return fail(Code::invalid, "the guest sent no userfaultfd, or one with the wrong features");
  }
  return Userfaultfd(std::move(fd), region);
}

Result<std::span<uffd_msg>> Userfaultfd::read(std::span<uffd_msg> into) const {
  // The other holder could clear O_NONBLOCK. Kernels before 6.10 offer nothing better.
  const iovec buffer{into.data(), into.size_bytes()};
  ssize_t length = ::preadv2(fd(), &buffer, 1, -1, RWF_NOWAIT);
  if (length < 0 && errno == EOPNOTSUPP) {
    length = ::fcntl(fd(), F_SETFL, O_NONBLOCK) == 0 ? ::readv(fd(), &buffer, 1) : -1;
  }
  if (length < 0 && errno != EAGAIN) return fail_errno("cannot read the guest's userfaultfd");
  return into.first(std::max<ssize_t>(length, 0) / sizeof(uffd_msg));
}

std::optional<PageNo> Userfaultfd::faulted_page(const uffd_msg& event) const {
  const uint64_t page = (event.arg.pagefault.address - region_.address) / kPageSize;
  if (event.event != UFFD_EVENT_PAGEFAULT || page >= region_.pages) return std::nullopt;
  return static_cast<PageNo>(page);
}

void Userfaultfd::leave_region() {
  if (!gate_->is_shut.exchange(true)) const std::scoped_lock wait(gate_->in_use);
}

int Userfaultfd::change(unsigned long command, void* request) const {
  const std::shared_lock lock(gate_->in_use);
  if (!gate_->is_shut) return ::ioctl(fd(), command, request);
  errno = ECANCELED;
  return -1;
}

Result<> Userfaultfd::copy(PageNo first, ByteView contents, bool is_protected,
                           const MakeHole& make_hole) const {
  uffdio_copy request{.dst = range_of({first, 1}).start,
                      .src = reinterpret_cast<uint64_t>(contents.data()),
                      .len = contents.size(),
                      .mode = is_protected ? UFFDIO_COPY_MODE_WP : 0};
  // EAGAIN means that only a part was copied, or that the guest was changing its mappings.
  while (change(UFFDIO_COPY, &request) != 0) {
    const auto next = static_cast<PageNo>((request.dst - region_.address) / kPageSize);
    // One call cannot cross from one mapping into the next, and any madvise() may split a mapping.
    if (errno == ENOENT && request.len > kPageSize) {
      const ByteView rest = contents.substr(contents.size() - request.len);
      const auto half = static_cast<uint32_t>(rest.size() / kPageSize / 2);
      const Result<> copied = copy(next, rest.substr(0, half * kPageSize), is_protected, make_hole);
      return copied ? copy(next + half, rest.substr(half * kPageSize), is_protected, make_hole)
                    : copied;
    }
    if (errno == ESRCH || errno == ENOENT) return {};  // The guest or its mapping has gone.
    if (errno == EEXIST && make_hole) {
      if (Result<> emptied = make_hole(next); !emptied) return emptied;
      continue;
    }
    if (errno == ENOMEM) return fail(Code::no_space, "the kernel has no memory for a page");
    if (errno != EAGAIN) return fail_errno("cannot install a page in the guest");
    const uint64_t done = std::max<int64_t>(request.copy, 0);
    request = {.dst = request.dst + done,
               .src = request.src + done,
               .len = request.len - done,
               .mode = request.mode};
  }
  return {};
}

bool Userfaultfd::set_protected(PageRange pages, bool on) const {
  uffdio_writeprotect request{.range = range_of(pages),
                              .mode = on ? UFFDIO_WRITEPROTECT_MODE_WP : 0};
  return change(UFFDIO_WRITEPROTECT, &request) == 0;
}

Result<> Userfaultfd::map_present(PageRange pages) const {
  uffdio_continue request{.range = range_of(pages)};
  if (change(UFFDIO_CONTINUE, &request) == 0 || request.mapped > 0) return {};
  if (errno == ENOENT && pages.count > 1) return map_present({pages.first, 1});  // As in copy().
  return fail(errno == EIO ? Code::lost : Code::conflict);
}

bool Userfaultfd::set_registered(PageRange pages, bool on) const {
  uffdio_register request{.range = range_of(pages),
                          .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
  if (gate_->wants_minor_faults) request.mode |= UFFDIO_REGISTER_MODE_MINOR;
  return (on ? change(UFFDIO_REGISTER, &request) : change(UFFDIO_UNREGISTER, &request.range)) == 0;
}

bool Userfaultfd::add_minor_faults() const {
  gate_->wants_minor_faults = true;
  return set_registered({0, pages()}, true);
}

void Userfaultfd::wake(PageRange pages) const {
  uffdio_range range = range_of(pages);
  ::ioctl(fd(), UFFDIO_WAKE, &range);
}

uffdio_range Userfaultfd::range_of(PageRange pages) const {
  return {.start = region_.address + pages.first * kPageSize, .len = pages.count * kPageSize};
}

}  // namespace tierswap
