#include "host/pager/linux_guest_memory.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <thread>

#include "attach/ram_lease.h"
#include "host/pager/page_words.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

off_t offset_of(PageNo page) { return static_cast<off_t>(page * kPageSize); }

// The pages that would share a huge page with this one. They may reach beyond the memory.
PageRange range_around(PageNo page) { return {page - page % kPagesPerHugePage, kPagesPerHugePage}; }

// Calls `visit` for the part of the pages that lies in each such range.
void for_each_part(PageRange pages, auto visit) {
  for (PageNo first = pages.first; first < pages.end(); first = range_around(first).end())
    visit(PageRange{first, std::min(range_around(first).end(), pages.end()) - first});
}

void punch_hole(const Fd& file, PageRange pages) {
  ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_of(pages.first),
              offset_of(pages.count));
}

pid_t process_of(const LinuxGuestMemory::Link& link) {
  if (link.process != 0) return link.process;
  ucred peer{};
  socklen_t length = sizeof peer;
  ::getsockopt(link.socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return peer.pid;
}

Fd open_process_of(const LinuxGuestMemory::Link& link) {
  return Fd(
      ::open(fmt::format("/proc/{}", process_of(link)).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

// The kernel visits every page, which takes a quarter of a second for 10 GiB.
std::vector<PageRange> search_present(const Fd& file) {
  std::vector<PageRange> runs;
  for (off_t end = 0;;) {
    const off_t start = ::lseek(file.get(), end, SEEK_DATA);
    if (start < 0) return runs;
    end = ::lseek(file.get(), start, SEEK_HOLE);
    if (end <= start) {
      end = start + offset_of(1);  // The guest has punched a hole itself.
      continue;
    }
    runs.push_back(
        {static_cast<PageNo>(start / kPageSize), static_cast<uint32_t>((end - start) / kPageSize)});
  }
}

std::unexpected<Error> damaged_notes() {
  return fail(Code::lost,
              "the guest's notes of its swapped-out pages have a hardware memory error, or their "
              "file was cut short");
}

std::unexpected<Error> filled_by_stranger(PageNo page) {
  return fail(Code::corrupt,
              fmt::format("page {} was filled behind the pager's back, and the guest "
                          "has seen that instead of its own",
                          page));
}

Result<GuardedMapping> map_notes(const Fd& file, uint64_t bytes) {
  Result<Mapping> notes = Mapping::of(file, bytes);
  // The daemon is short of memory. Any other error would stop a guest that is attaching again.
  if (!notes) return fail(Code::unreachable, notes.error().message);
  for (const PageRange run : search_present(file)) {
    if (::madvise(notes->as<char>(run.first * kPageSize), run.count * kPageSize,
                  MADV_POPULATE_READ) != 0 &&
        errno == EHWPOISON) {
      return damaged_notes();
    }
  }
  return GuardedMapping(std::move(*notes));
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
  const bool brings_versions = fds.size() > attach::kVersions;
  if (!is_sealed_memfd(fds[attach::kPagerState], attach::pager_state_bytes(pages)) ||
      (brings_versions &&
       !is_sealed_memfd(fds[attach::kVersions], attach::versions_bytes(pages)))) {
    return fail(Code::invalid, "a memfd is missing or not sealed");
  }
  auto state = map_notes(fds[attach::kPagerState], attach::pager_state_bytes(pages));
  if (!state) return fail(state);

  VmId& owner = state->as<PagerState>()->vm;
  if (owner != VmId{} && owner != VmId{vm.id()}) {
    return fail(Code::not_found, "the guest's VM was removed");
  }
  owner = VmId{vm.id()};
  auto ram = ReapedRam::hold(std::move(fds[attach::kMemory]), process_of(link));
  if (!ram) return fail(ram);
  std::unique_ptr<LinuxGuestMemory> memory(new LinuxGuestMemory(
      std::move(link), vm.name(), std::move(*ram), std::move(*faults), std::move(*state)));
  if (brings_versions) {
    if (const Result<> mapped = memory->map_versions(fds[attach::kVersions]); !mapped)
      return fail(mapped);
  }
  if (const Result<> placing = memory->start_placing(); !placing) return fail(placing);
  if (!memory->huge_pages_.can_split() || !memory->holder_.works())
    return fail(Code::unreachable, "the host daemon cannot make a pipe");
  if (const Result<> whole = memory->huge_pages_.finish_collapse(); !whole) return fail(whole);
  const PagerState& noted = memory->state();
  ResidentLimits limits{noted.entitlement, noted.minimum, noted.maximum, noted.weight};
  memory->has_attached_before_ = limits.entitlement != 0;
  if (const Result<> safe = PinSearch::of_this_process().check_can_evict();
      !safe && !memory->has_attached_before_)
    return fail(safe);
  // A running guest that has mapped something else over a part must not wait for ever.
  if (!memory->guard_unless_leased() && (errno == ENOMEM || !memory->has_attached_before_)) {
    return fail(Code::unreachable,
                fail_errno("its memory cannot be registered for minor faults").error().message);
  }
  if (limits.entitlement == 0) limits.entitlement = request.hello.resident_limit;
  if (!ResidentLimits::is_weight(limits.weight)) limits.weight = 0;
  memory->set_limits(limits);
  return memory;
}

Result<> LinuxGuestMemory::start_placing() {
  if (nodes_allowed_here().count() <= 1) return {};
  Result<Mapping> ram = Mapping::without_huge_pages(memory_, pages() * kPageSize);
  if (!ram) return fail(Code::unreachable, ram.error().message);
  placer_.emplace(std::move(*ram), versions_, state().placement, process_);
  return {};
}

pid_t LinuxGuestMemory::process() const { return process_of(link_); }

Result<> LinuxGuestMemory::map_versions(const Fd& file) {
  Result<GuardedMapping> mapped = map_notes(file, attach::versions_bytes(pages()));
  if (!mapped) return fail(mapped);
  versions_ = std::move(*mapped);
  return {};
}

// A table that is not this guest's is emptied. Unless its sum vouches for all the stored versions,
// the pages that it has saved are then errors. The room is allocated at once, since a store to a
// mapping cannot report that the file system is full.
Result<> LinuxGuestMemory::keep_versions_in(const std::string& path, const SwapCache& stored) {
  if (!versions_.is_empty()) return {};
  const auto cannot_write = [&](int error) {
    const std::string reason = fail_errno("the daemon cannot write " + path, error).error().message;
    log_wait(reason);
    return fail(Code::unreachable, reason);
  };
  const Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file) return cannot_write(errno);
  const auto end = static_cast<off_t>(attach::versions_bytes(pages()));
  uint64_t id = 0;
  const bool is_own =
      ::pread(file.get(), &id, sizeof id, end) == sizeof id && id != 0 && id == state().table_id;
  if (!is_own) {
    std::random_device random;
    id = std::uniform_int_distribution<uint64_t>(1)(random);
    int error = ::ftruncate(file.get(), 0) == 0 ? ::posix_fallocate(file.get(), 0, end) : errno;
    if (error == 0 && ::pwrite(file.get(), &id, sizeof id, end) < 0) error = errno;
    if (error != 0) return cannot_write(error);
  }
  if (Result<> mapped = map_versions(file); !mapped) return mapped;
  const auto stored_version = [&](PageNo page) { return stored.version_of(page); };
  if (!is_own && sum_of_versions(stored_version) == state().version_sum.get(saved_flags()))
    for_each_saved([&](PageNo page) { version(page) = stored_version(page); });
  std::atomic_ref(state().table_id) = id;
  // A daemon of 0.2.0 does not keep the sum.
  state().version_sum.set(sum_of_versions([this](PageNo page) { return noted_version(page); }));
  has_file_of_versions_ = true;
  return {};
}

void LinuxGuestMemory::for_each_saved(const std::function<void(PageNo)>& visit) const {
  for (PageNo first = 0; first < pages(); first += 64) {
    for (uint64_t saved = word(&Flags::saved, first); saved != 0; saved &= saved - 1) {
      if (const PageNo page = first + std::countr_zero(saved); page < pages()) visit(page);
    }
  }
}

uint64_t LinuxGuestMemory::sum_of_versions(const std::function<Version(PageNo)>& version_of) const {
  uint64_t sum = 0;
  for_each_saved([&](PageNo page) { sum += VersionSum::term_of(page, version_of(page)); });
  return sum;
}

// A page is saved already only if 0.1.0 has saved it.
void LinuxGuestMemory::note_version(PageNo page, Version noted) {
  if (VersionSum& sum = state().version_sum; has_file_of_versions_ && is_saved(page)) {
    sum.set(sum.get(saved_flags()) - VersionSum::term_of(page, noted_version(page)) +
            VersionSum::term_of(page, noted));
  }
  version(page).store(noted, std::memory_order_release);
}

// Whatever has been read from damaged notes may be zeros, and what has been written to them is
// lost.
Result<> LinuxGuestMemory::check_notes() {
  if (!state_.is_damaged() && !versions_.is_damaged()) return {};
  tell_guest_to_stop(damaged_notes().error());
  return damaged_notes();
}

bool LinuxGuestMemory::try_release() {
  for (PageNo first = 0; first < pages(); first += 64) {
    if (word(&Flags::saved, first) != 0) return false;
  }
  if (!check_notes() || (placer_ && !placer_->hand_back())) return false;
  unprotect({0, pages()});
  attach::send_notice(link_.socket, attach::Notice{attach::Notice::Kind::released});
  return true;
}

void LinuxGuestMemory::set_limits(ResidentLimits limits) {
  limits_ = limits;
  state().entitlement = limits.entitlement;
  state().minimum = limits.minimum;
  state().maximum = limits.maximum;
  state().weight = limits.weight;
}

LinuxGuestMemory::LinuxGuestMemory(Link link, std::string name, std::unique_ptr<ReapedRam> ram,
                                   Userfaultfd faults, GuardedMapping state)
    : link_(std::move(link)),
      name_(std::move(name)),
      ram_(std::move(ram)),
      faults_(std::move(faults)),
      state_(std::move(state)),
      process_(open_process_of(link_)),
      huge_pages_(memory_, faults_, this->state().collapse, ram_->process()),
      seems_small_(divide_up(pages(), kPagesPerHugePage)) {
  if (use_.can_read_page_table()) return;
  spdlog::warn(
      "the page table of VM {} cannot be read, so its pages are evicted without regard to their "
      "use; run the daemon as the guest's user, or with CAP_SYS_PTRACE",
      name_);
}

// If the guest has exited, closing the memfd frees all its memory, which can take seconds. The
// reaper goes on until this thread has got a core, and the memory that it needs to start.
LinuxGuestMemory::~LinuxGuestMemory() {
  placer_.reset();  // Its mapping must not be the last hold on the file.
  try {
    std::thread([ram = std::move(ram_)] {}).detach();
  } catch (const std::system_error&) {  // At a limit on threads, it has been closed here.
  }
}

void LinuxGuestMemory::observe(Observer* observer) {
  fault_thread_.reset();
  if (observer == nullptr || stopped_) return;
  try {
    fault_thread_.emplace(faults_, remapper_, CoreHandoff(process_, state().pinned), *observer,
                          [this](const Error& reason) { tell_guest_to_stop(reason); });
  } catch (const std::system_error& error) {
    make_wait(fmt::format("the daemon is at its limit on threads or open files: {}", error.what()));
  }
}

// A guest that has hung up may have unplugged this memory. It maps the next block there only after
// the shard's loop has given that a VM, and so after this. If it attaches again instead, the next
// pager takes over as after a crash.
bool LinuxGuestMemory::try_end_reports() {
  if (pollfd state{.fd = link_.socket.get()}; ::poll(&state, 1, 0) > 0) {
    stopped_ = true;
    faults_.leave_region();
  }
  return !fault_thread_ || fault_thread_->try_stop();
}

// The guest keeps its pages, and attaches again at once, so this is not logged each time.
void LinuxGuestMemory::log_wait(const std::string& reason) const {
  static std::atomic<Time> next_message;
  if (const Time now = std::chrono::steady_clock::now(); now >= next_message.load()) {
    next_message = now + tuning::kThreadLimitMessageInterval;
    spdlog::error("the guest of VM {} waits, because {}", name_, reason);
  }
}

void LinuxGuestMemory::make_wait(const std::string& reason) {
  log_wait(reason);
  ::shutdown(link_.socket.get(), SHUT_RDWR);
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
  if (check_notes()) attach::send_notice(link_.socket, attach::Notice{attach::Notice::Kind::freed});
}

std::vector<PageRange> LinuxGuestMemory::present() {
  std::optional<std::vector<PageRange>> runs = present_by_flags();
  if (!runs) runs = present_by_search();
  for (const PageRange run : *runs) remapper_.after_installing(run);
  transits().clear();
  return std::move(*runs);
}

std::vector<PageRange> LinuxGuestMemory::present_by_search() {
  std::vector<bool> is_found(pages());
  bool has_strays = false;
  for (const PageRange run : search_present(memory_)) {
    for (PageNo page = run.first; page < run.end(); ++page) {
      is_found[page] = true;
      has_strays |= !may_be_present(page);
    }
  }
  if (has_strays) guard();
  std::vector<PageRange> runs;
  for (PageNo page = 0; page < pages(); ++page) {
    const bool is_flagged = may_be_present(page);
    // A search may miss a page that the kernel is moving, so each flagged hole is looked up again.
    bool is_own = is_found[page] || (is_flagged && is_present(page));
    if (is_own && has_strays) is_own = is_guests_own(page);
    if (is_own != is_flagged) set_may_be_present({page, 1}, is_own);
    if (!is_own) continue;
    if (runs.empty() || runs.back().end() != page) runs.push_back({page, 0});
    ++runs.back().count;
  }
  return runs;
}

// For a page of a file that has strays. It stops the guest where neither answer is safe.
bool LinuxGuestMemory::is_guests_own(PageNo found) {
  if (!may_be_present(found)) {
    if (are_unseen({found, 1})) return false;
    if (is_saved(found)) tell_guest_to_stop(filled_by_stranger(found).error());
    return true;
  }
  // An installed page keeps its saved bit for a while, and the guest may have cleared it since.
  if (!is_saved(found) || !transits().includes(found) || !are_unseen({found, 1})) return true;
  if (!use_.can_read_page_table()) {
    tell_guest_to_stop(
        {Code::corrupt, fmt::format("page {} may have been filled behind the pager's back, and its "
                                    "page table cannot be read",
                                    found)});
  }
  return false;
}

// Whether these are strays that the guest has never used. It can have used one under a daemon up to
// 0.4.0, or if a debugger has taken its descriptor, which breaks no lease.
bool LinuxGuestMemory::are_unseen(PageRange pages) const {
  return !use_.is_any_mapped(pages) && read(pages).find_first_not_of('\0') == Bytes::npos;
}

bool LinuxGuestMemory::guard() {
  if (is_guarded_) return true;
  if (!end_lease(memory_, faults_)) return false;
  if (!is_guarded_.exchange(true)) {
    spdlog::info("the RAM of VM {} has no lease, so its minor faults go through the daemon", name_);
  }
  return true;
}

bool LinuxGuestMemory::guard_unless_leased() { return has_lease(memory_) || guard(); }

// A guest that is stopped cannot see for itself that its lease is ending.
bool LinuxGuestMemory::look_for_strays(uint32_t frames) {
  guard_unless_leased();
  return count_pages(memory_) > frames;
}

// A fill sets its flags and then looks whether this is under way, so one of the two sees the other.
void LinuxGuestMemory::drop_strays() {
  is_dropping_strays_ = true;
  for (const PageRange run : search_present(memory_)) {
    for_each_part(run, [this](PageRange part) {
      const std::scoped_lock lock(punching_);
      for (PageNo first = part.first, end = first; first < part.end(); first = ++end) {
        while (end < part.end() && !may_be_present(end)) ++end;
        // The caller's count may have been early, and this run discarded since the search.
        const off_t data = end == first ? -1 : ::lseek(memory_.get(), offset_of(first), SEEK_DATA);
        if (data < 0 || data >= offset_of(end) || !check_notes()) continue;
        guard();
        if (!are_unseen({first, end - first}))
          return tell_guest_to_stop(filled_by_stranger(first).error());
        punch_hole(memory_, {first, end - first});
      }
    });
  }
  is_dropping_strays_ = false;
}

// Every present page has its flag, and so may a hole that the last pager was filling or making when
// it died. The few flagged pages that are also saved are looked up, since a mistake would lose
// them. If the kernel then counts as many pages as are flagged, no other hole is among them.
std::optional<std::vector<PageRange>> LinuxGuestMemory::present_by_flags() const {
  std::vector<PageRange> runs;
  uint64_t count = 0;
  for (PageNo first = 0; first < pages(); first += 64) {
    uint64_t bits = word(&Flags::may_be_present, first);
    if (pages() - first < 64) bits &= bit_of_page(pages()) - 1;
    for (uint64_t saved = bits & word(&Flags::saved, first); saved != 0; saved &= saved - 1) {
      const PageNo page = first + std::countr_zero(saved);
      if (is_present(page)) continue;
      set_may_be_present({page, 1}, false);
      bits ^= bit_of_page(page);
    }
    count += std::popcount(bits);
    while (bits != 0) {
      const int start = std::countr_zero(bits);
      if (runs.empty() || runs.back().end() != first + start) runs.push_back({first + start, 0});
      runs.back().count += std::countr_one(bits >> start);
      bits &= bits + bit_of_page(start);  // The carry clears the lowest run.
    }
  }
  if (std::cmp_not_equal(count_pages(memory_), count)) return std::nullopt;
  return runs;
}

Result<> LinuxGuestMemory::fill(PageNo first, ByteView contents, bool is_protected) {
  const PageRange pages{first, static_cast<uint32_t>(contents.size() / kPageSize)};
  const Result<NodePolicy> policy =
      placer_ ? placer_->place(pages, NodeRoom::for_next(pages.count)) : NodePolicy();
  if (!policy) return fail(policy);
  const size_t transit =
      transits().begin(pages);  // After a failure, it is left for the next pager.
  set_may_be_present(pages, true);
  // A punch that is under way may rely on the last hole of a range.
  for_each_part(pages, [this](PageRange part) {
    if (is_dropping_strays_ || may_be_whole(range_around(part.first)))
      const std::scoped_lock wait(punching_);
  });
  if (Result<> whole = check_notes(); !whole) return whole;
  is_protected ? remapper_.before_protecting(pages) : remapper_.before_unprotecting(pages);
  announce(pages);
  const ThreadPolicy placed(policy->kind, policy->nodes);
  std::pair<PageNo, int> last_stray{first, 0};
  Result<> copied = faults_.copy(first, contents, is_protected, [this, &last_stray](PageNo page) {
    if (last_stray.first != page) last_stray = {page, 0};
    return make_way(page, last_stray.second++);
  });
  if (!copied) return copied;
  transits().end(transit);
  remapper_.after_installing(pages);
  return {};
}

// After `no_space` the guest attaches again, and the next pager must find that page unflagged.
Result<> LinuxGuestMemory::make_way(PageNo stray, int tries) {
  guard();
  if (!are_unseen({stray, 1})) return filled_by_stranger(stray);
  const std::scoped_lock lock(punching_);
  punch_hole(memory_, {stray, 1});
  if (tries < tuning::kMaxPunchesOfAStray) return {};
  set_may_be_present({stray, 1}, false);
  return fail(Code::no_space,
              fmt::format("another process maps its memory, and holds page {}", stray));
}

void LinuxGuestMemory::announce(PageRange pages) {
  if (const CoreHandoff::Binding binding(pages); binding) faults_.wake(pages);
}

// A page that could not be discarded is not worth saving.
bool LinuxGuestMemory::protect(PageRange pages) {
  if (!check_notes()) return false;
  bool are_small = true;
  for_each_part(pages, [&](PageRange part) {
    are_small &= seems_small_[part.first / kPagesPerHugePage] || while_split(part.first, [] {});
  });
  if (!are_small) return false;
  remapper_.before_protecting(pages);
  return faults_.set_protected(pages, true);
}

// A page also seems pinned if khugepaged has collapsed its range. The next protect() splits that.
std::vector<PageNo> LinuxGuestMemory::pinned(std::span<const PageNo> pages) {
  std::vector<PageNo> found = pins_.find(pages);
  for (const PageNo page : found) seems_small_[page / kPagesPerHugePage] = false;
  return found;
}

// If that fails, a store faults again, and so has it tried again.
void LinuxGuestMemory::unprotect(PageRange pages) {
  remapper_.before_unprotecting(pages);
  if (!faults_.set_protected(pages, false)) faults_.wake(pages);
}

Bytes LinuxGuestMemory::read(PageRange pages) const {
  Bytes bytes;
  bytes.resize_and_overwrite(pages.count * kPageSize, [&](char* into, size_t) {
    const ssize_t length =
        ::pread(memory_.get(), into, pages.count * kPageSize, offset_of(pages.first));
    return std::max<ssize_t>(length, 0) / kPageSize * kPageSize;
  });
  const size_t readable = bytes.size() / kPageSize;
  if (readable < pages.count && !has_unreadable_page_.exchange(true)) {
    spdlog::error(
        "page {} of VM {} cannot be read, so it is not evicted; see the kernel's log for a "
        "hardware memory error",
        pages.first + readable, name_);
  }
  return bytes;
}

// If a punch cannot split a huge page, it zeroes that part and reports success. That would free no
// memory, and leave a stray that no install can replace.
std::vector<PageNo> LinuxGuestMemory::discard(PageRange pages) {
  std::vector<PageNo> staying;
  if (!check_notes()) {
    for (PageNo page = pages.first; page < pages.end(); ++page) staying.push_back(page);
    return staying;
  }
  for_each_part(pages, [&](PageRange part) {
    if (part.count == kPagesPerHugePage) {
      const std::scoped_lock lock(punching_);
      return punch(part);
    }
    if (while_split(part.first, [&] { punch(part); })) return;
    for (PageNo page = part.first; page < part.end(); ++page) {
      if (!is_saved(page) && check_notes()) zero(page);
      staying.push_back(page);
    }
  });
  return staying;
}

void LinuxGuestMemory::punch(PageRange pages) {
  remapper_.before_discarding(pages);
  const size_t transit = transits().begin(pages);
  punch_hole(memory_, pages);
  set_may_be_present(pages, false);
  transits().end(transit);
}

void LinuxGuestMemory::zero(PageNo page) {
  static constexpr std::array<char, kPageSize> kZeros{};
  if (::pwrite(memory_.get(), kZeros.data(), kPageSize, offset_of(page)) != std::ssize(kZeros))
    tell_guest_to_stop(fail_errno(fmt::format("cannot clear page {}", page)).error());
}

Result<uint32_t> LinuxGuestMemory::pages_per_huge_page() const {
  if (!huge_pages_.support()) return fail(huge_pages_.support());
  return kPagesPerHugePage;
}

Result<> LinuxGuestMemory::collapse(PageRange range) {
  const Result<> collapsed = huge_pages_.collapse(range);
  seems_small_[range.first / kPagesPerHugePage] = false;
  // No page of that range can be protected now, and after the hang-up no free is answered.
  if (const Result<> whole = huge_pages_.finish_collapse(); !whole)
    ::shutdown(link_.socket.get(), SHUT_RDWR);
  guard_unless_leased();  // The guest may have registered that range just before the collapse.
  return collapsed;
}

bool LinuxGuestMemory::split(PageRange range) {
  return while_split(range.first, [] {});
}

// khugepaged may collapse a range at any time, unless it has a hole.
bool LinuxGuestMemory::while_split(PageNo present, const std::function<void()>& action) {
  const std::scoped_lock lock(punching_);
  const PageRange range = range_around(present);
  const bool has_hole = !may_be_whole(range);
  if (has_hole) action();
  const bool is_split = has_hole || huge_pages_.while_split(range, present, action);
  seems_small_[range.first / kPagesPerHugePage] = is_split;
  return is_split;
}

bool LinuxGuestMemory::may_be_whole(PageRange range) const {
  if (range.end() > pages()) return false;
  for (PageNo page = range.first; page < range.end(); page += 64) {
    if (word(&Flags::may_be_present, page) != UINT64_MAX) return state_.is_damaged();
  }
  return true;
}

std::atomic_ref<uint64_t> LinuxGuestMemory::word(uint64_t Flags::* flag, PageNo page) const {
  return std::atomic_ref(state_.as<Flags>(kPageSize)[page / 64].*flag);
}

bool LinuxGuestMemory::may_be_present(PageNo page) const {
  return (word(&Flags::may_be_present, page) & bit_of_page(page)) != 0;
}

void LinuxGuestMemory::set_may_be_present(PageRange pages, bool value) const {
  for_each_word(pages, [&](PageNo first, uint64_t bits) {
    const std::atomic_ref flags = word(&Flags::may_be_present, first);
    value ? flags.fetch_or(bits) : flags.fetch_and(~bits);
  });
}

bool LinuxGuestMemory::is_saved(PageNo page) const {
  return (word(&Flags::saved, page) & bit_of_page(page)) != 0;
}

void LinuxGuestMemory::set_saved(PageNo page, bool saved) {
  if (is_saved(page) == saved) return;
  if (has_file_of_versions_)
    state().version_sum.expect_change(page, noted_version(page), saved_flags());
  word(&Flags::saved, page) ^= bit_of_page(page);
}

void LinuxGuestMemory::clear_saved(PageRange pages) {
  for_each_word(pages, [this](PageNo first, uint64_t bits) {
    for (bits &= word(&Flags::saved, first); bits != 0; bits &= bits - 1)
      set_saved(first + std::countr_zero(bits), false);
  });
}

void LinuxGuestMemory::note_limit(uint32_t pages) {
  state().noted_limit_plus_one = pages + 1;
  if (reported_limit_ == pages) return;
  const uint32_t most = std::max<int64_t>(pages, count_pages(memory_));
  if (std::exchange(reported_limit_, most) != most) link_.on_limit(most);
}

std::optional<uint32_t> LinuxGuestMemory::noted_limit() const {
  const uint32_t noted = state().noted_limit_plus_one;
  if (noted == 0) return std::nullopt;
  return std::min(noted - 1, pages());
}

void LinuxGuestMemory::unmap(PageRange pages) {
  if (attach::has_backlog(link_.socket)) return;
  attach::send_notice(link_.socket, attach::Notice{attach::Notice::Kind::unmap, pages});
}

void LinuxGuestMemory::stamp(FaultStep step) {
  static_assert(sizeof(PagerState) <= Transits::kOffset &&
                Transits::kOffset + sizeof(Transits) <= attach::kFaultStampsOffset);
  FaultStamps& stamps = *state_.as<FaultStamps>(attach::kFaultStampsOffset);
  stamps[std::to_underlying(step)].store(std::chrono::steady_clock::now(),
                                         std::memory_order_relaxed);
}

void LinuxGuestMemory::stop(Error reason) {
  try_end_reports();
  tell_guest_to_stop(reason);
}

void LinuxGuestMemory::tell_guest_to_stop(const Error& reason) {
  if (stopped_.exchange(true)) return;
  // A shortage may pass. The next pager takes over as after a crash, and tries that page again.
  if (reason.code == Code::no_space) return make_wait(reason.message);
  spdlog::error("stopping the guest of VM {}: {}", name_, reason.message);
  attach::send_notice(link_.socket, std::unexpected(reason));
}

}  // namespace tierswap
