#include "host/pager/linux_guest_memory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <thread>

namespace tierswap {
namespace {

off_t offset_of(PageNo page) { return static_cast<off_t>(page * kPageSize); }
uint64_t bit_of(PageNo page) { return uint64_t{1} << page % 64; }

Fd open_process_of(const Fd& socket) {
  ucred peer{};
  socklen_t length = sizeof peer;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return Fd(::open(fmt::format("/proc/{}", peer.pid).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

Result<std::unique_ptr<LinuxGuestMemory>> LinuxGuestMemory::adopt(Link link,
                                                                  attach::Request request,
                                                                  const pb::VmSpec& vm) {
  const uint32_t pages = request.hello.pages;
  std::vector<Fd>& fds = request.descriptors;
  if (!is_sealed_memfd(fds[attach::kMemory], pages * kPageSize)) {
    return fail(Code::invalid,
                "the guest's memory is not a sealed memfd of the size that it claims");
  }
  auto faults =
      Userfaultfd::adopt(std::move(fds[attach::kUserfaultfd]), {request.hello.address, pages});
  if (!faults) return fail(faults);
  if (!is_sealed_memfd(fds[attach::kPagerState], attach::pager_state_bytes(pages))) {
    return fail(Code::invalid, "a memfd is missing or not sealed");
  }
  auto state = Mapping::of(fds[attach::kPagerState], attach::pager_state_bytes(pages));
  if (!state) return fail(state);

  VmId& owner = state->as<PagerState>()->vm;
  if (owner != VmId{} && owner != VmId{vm.id()}) {
    return fail(Code::not_found, "the guest's VM was removed");
  }
  owner = VmId{vm.id()};
  std::unique_ptr<LinuxGuestMemory> memory(new LinuxGuestMemory(
      link, vm.name(), std::move(fds[attach::kMemory]), std::move(*faults), std::move(*state)));
  const PagerState& noted = memory->state();
  ResidentLimits limits{noted.entitlement, noted.minimum, noted.maximum, noted.weight};
  if (limits.entitlement == 0) limits.entitlement = request.hello.resident_limit;
  if (!ResidentLimits::is_weight(limits.weight)) limits.weight = 0;
  memory->set_limits(limits);
  return memory;
}

void LinuxGuestMemory::set_limits(ResidentLimits limits) {
  limits_ = limits;
  state().entitlement = limits.entitlement;
  state().minimum = limits.minimum;
  state().maximum = limits.maximum;
  state().weight = limits.weight;
}

LinuxGuestMemory::LinuxGuestMemory(Link link, std::string name, Fd memory, Userfaultfd faults,
                                   Mapping state)
    : link_(link),
      name_(std::move(name)),
      memory_(std::move(memory)),
      faults_(std::move(faults)),
      state_(std::move(state)),
      process_(open_process_of(link.socket)),
      pagemap_(::openat(process_.get(), "pagemap", O_RDONLY | O_CLOEXEC)) {
  if (pagemap_) return;
  spdlog::warn(
      "the page table of VM {} cannot be read, so its pages are evicted without regard to their "
      "use; run the daemon as the guest's user, or with CAP_SYS_PTRACE",
      name_);
}

// If the guest has exited, closing the memfd frees all its memory, which can take seconds.
LinuxGuestMemory::~LinuxGuestMemory() {
  std::thread([memory = std::move(memory_)] {}).detach();
}

void LinuxGuestMemory::observe(Observer* observer) {
  fault_thread_.reset();
  if (observer == nullptr || stopped_) return;
  fault_thread_.emplace(faults_, CoreHandoff(process_, state().pinned), *observer,
                        [this](const Error& reason) { tell_guest_to_stop(reason); });
}

Task<PageRange> LinuxGuestMemory::next_free() {
  Result<PageRange> asked = fail(Code::not_found);
  while (failed_with(asked, Code::not_found)) {
    co_await link_.watch.readable();
    asked = attach::receive_free(link_.socket);
  }
  if (asked && uint64_t{asked->first} + asked->count <= pages()) co_return *asked;
  if (!failed_with(asked, Code::unreachable)) {
    stop({Code::invalid, "the guest asked to free something that is not its memory"});
  }
  co_return co_await Promise<PageRange>().future();  // No more will come.
}

void LinuxGuestMemory::finish_free() {
  attach::send_notice(link_.socket, attach::Notice{attach::Notice::Kind::freed});
}

std::vector<PageRange> LinuxGuestMemory::present() const {
  std::vector<PageRange> runs;
  for (off_t end = 0;;) {
    const off_t start = ::lseek(memory_.get(), end, SEEK_DATA);
    if (start < 0) return runs;
    end = ::lseek(memory_.get(), start, SEEK_HOLE);
    if (end <= start) {
      end = start + offset_of(1);  // The guest has punched a hole itself.
      continue;
    }
    runs.push_back(
        {static_cast<PageNo>(start / kPageSize), static_cast<uint32_t>((end - start) / kPageSize)});
  }
}

bool LinuxGuestMemory::is_present(PageNo page) const {
  return ::lseek(memory_.get(), offset_of(page), SEEK_DATA) == offset_of(page);
}

// If that fails, a store faults again, and so has it tried again.
void LinuxGuestMemory::unprotect(PageRange pages) {
  if (!faults_.set_protected(pages, false)) faults_.wake(pages);
}

Bytes LinuxGuestMemory::read(PageRange pages) const {
  Bytes bytes(pages.count * kPageSize, '\0');
  const ssize_t length = ::pread(memory_.get(), bytes.data(), bytes.size(), offset_of(pages.first));
  ensure(std::cmp_equal(length, bytes.size()), "a sealed memfd can be read");
  return bytes;
}

void LinuxGuestMemory::discard(PageRange pages) {
  ::fallocate(memory_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_of(pages.first),
              offset_of(pages.count));
}

std::atomic_ref<uint64_t> LinuxGuestMemory::saved_word(PageNo page) const {
  return std::atomic_ref(state_.as<uint64_t>(kPageSize)[page / 64]);
}

bool LinuxGuestMemory::is_saved(PageNo page) const {
  return (saved_word(page) & bit_of(page)) != 0;
}

void LinuxGuestMemory::set_saved(PageNo page, bool saved) {
  if (is_saved(page) != saved) saved_word(page) ^= bit_of(page);
}

std::optional<uint32_t> LinuxGuestMemory::noted_limit() const {
  const uint32_t noted = state().noted_limit_plus_one;
  if (noted == 0) return std::nullopt;
  return std::min(noted - 1, pages());
}

std::vector<bool> LinuxGuestMemory::mapped(PageRange pages) const {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  std::vector<uint64_t> entries(pages.count);
  const uint64_t first = faults_.address() / kPageSize + pages.first;
  std::ignore = ::pread(pagemap_.get(), entries.data(), entries.size() * sizeof(uint64_t),
                        static_cast<off_t>(first * sizeof(uint64_t)));
  std::vector<bool> mapped(pages.count);
  for (uint32_t i = 0; i < pages.count; ++i) mapped[i] = (entries[i] & kPresentBit) != 0;
  return mapped;
}

void LinuxGuestMemory::unmap(PageRange pages) {
  if (attach::has_backlog(link_.socket)) return;
  attach::send_notice(link_.socket, attach::Notice{attach::Notice::Kind::unmap, pages});
}

void LinuxGuestMemory::stop(Error reason) {
  fault_thread_.reset();
  tell_guest_to_stop(reason);
}

void LinuxGuestMemory::tell_guest_to_stop(const Error& reason) {
  if (stopped_.exchange(true)) return;
  spdlog::error("stopping the guest of VM {}: {}", name_, reason.message);
  attach::send_notice(link_.socket, std::unexpected(reason));
}

}  // namespace tierswap
