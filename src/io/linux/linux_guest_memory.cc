#include "io/linux/linux_guest_memory.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/deferred.h"

namespace tierswap {
namespace {

constexpr uint32_t kLargeFreePages = 128;

off_t offset_of(PageNo page) { return static_cast<off_t>(page * kPageSize); }
uint64_t bit_of(PageNo page) { return uint64_t{1} << page % 64; }

Result<Mapping> map_checked(const Fd& fd, uint64_t bytes) {
  if (!is_sealed_memfd(fd, bytes)) return fail(Code::invalid, "a memfd is missing or not sealed");
  return Mapping::of(fd, bytes);
}

}  // namespace

Result<std::shared_ptr<LinuxGuestMemory>> LinuxGuestMemory::adopt(LinuxLoop& loop,
                                                                  attach::Request request, VmId vm,
                                                                  OnStop on_stop) {
  const uint32_t pages = request.hello.pages;
  std::vector<Fd>& fds = request.descriptors;
  if (!is_sealed_memfd(fds[attach::kMemory], pages * kPageSize)) {
    return fail(Code::invalid, "the guest's memory is no sealed memfd of the size that it claims");
  }
  auto faults =
      Userfaultfd::adopt(std::move(fds[attach::kUserfaultfd]), {request.hello.address, pages});
  if (!faults) return fail(faults);
  auto notes = map_checked(fds[attach::kNotes], attach::notes_bytes(pages));
  if (!notes) return fail(notes);
  auto accessed = fds.size() > attach::kAccessedBits
                      ? map_checked(fds[attach::kAccessedBits], attach::bitmap_bytes(pages))
                      : Mapping();
  if (!accessed) return fail(accessed);

  VmId& owner = notes->as<Notes>()->vm;
  if (owner != VmId{} && owner != vm) return fail(Code::not_found, "the guest's VM was removed");
  owner = vm;
  std::shared_ptr<LinuxGuestMemory> memory(new LinuxGuestMemory(
      loop, std::move(fds[attach::kMemory]), std::move(*faults), std::move(on_stop)));
  memory->notes_ = std::move(*notes);
  memory->accessed_ = std::move(*accessed);
  const uint32_t changed_limit = memory->notes().resident_limit;
  memory->set_resident_limit(changed_limit != 0 ? changed_limit : request.hello.resident_limit);
  memory->replay_inbox();
  return memory;
}

LinuxGuestMemory::LinuxGuestMemory(LinuxLoop& loop, Fd memory, Userfaultfd faults, OnStop on_stop)
    : loop_(loop),
      memory_(std::move(memory)),
      faults_(std::move(faults)),
      on_stop_(std::move(on_stop)) {}

void LinuxGuestMemory::observe(Observer* observer) {
  observer_ = observer;
  listening_.reset();
  replay_inbox();
  if (observer == nullptr) return;
  listening_.reset(new Listening{.watch = Watch(loop_, faults_.fd())});
  listening_->task.spawn(listen(listening_->watch));
}

Task<> LinuxGuestMemory::listen(Watch& watch) {
  while (observer_ != nullptr) {
    co_await watch.readable();
    if (observer_ != nullptr) co_await take_events();
  }
}

Task<> LinuxGuestMemory::take_events() {
  const Result<std::span<uffd_msg>> read = faults_.read(notes().inbox);
  if (!read) co_return stop(read.error());
  // One that blocks always polls as ready.
  if (read->empty() && (::fcntl(faults_.fd(), F_GETFL) & O_NONBLOCK) == 0) {
    co_return stop({Code::invalid, "the guest's userfaultfd must not block"});
  }
  for (const uffd_msg event : *read) {
    if (event.event != UFFD_EVENT_REMOVE) continue;
    const std::optional<PageRange> freed = faults_.pages_of(event);
    if (freed && freed->count >= kLargeFreePages) co_await discard_aside(*freed);
  }
  Events copy;
  const std::span<const uffd_msg> events = empty_inbox(copy, read->size());
  // All are punched by now, and their guests go on. A page that was installed on hearing of one
  // free would be taken for a hole on hearing of the next, so the memory is busy until the last.
  auto frees_left = std::ranges::count(events, UFFD_EVENT_REMOVE, &uffd_msg::event);
  for (const bool frees : {true, false}) {
    for (const uffd_msg& event : events) {
      if ((event.event == UFFD_EVENT_REMOVE) != frees) continue;
      if (frees) freeing_ = --frees_left > 0;
      if (observer_ != nullptr) report(event);
    }
  }
  loop_.expect_requests();
}

// A large hole takes milliseconds to punch, or to wait for while the guest punches it, so neither
// the loop nor other guests' evictions do that. Meanwhile the free stays in the inbox, and the
// memory busy.
Task<> LinuxGuestMemory::discard_aside(PageRange pages) {
  freeing_ = true;
  const Deferred ended([this] { freeing_ = false; });
  const Promise<> done;
  const std::jthread discarder([this, pages, done] {
    discard(pages);
    loop_.post_from_any_thread([done] { done.set(); });
  });
  co_await done.future();
}

void LinuxGuestMemory::replay_inbox() {
  Events unfinished;
  empty_inbox(unfinished, unfinished.size());
}

std::span<const uffd_msg> LinuxGuestMemory::empty_inbox(Events& copy, size_t count) {
  const std::span inbox = std::span(notes().inbox).first(count);
  std::ranges::copy(inbox, copy.begin());
  std::atomic_signal_fence(std::memory_order_seq_cst);
  for (const uffd_msg& event : std::span(copy).first(count)) {
    const std::optional<PageRange> freed = faults_.pages_of(event);
    if (event.event != UFFD_EVENT_REMOVE || !freed) continue;
    for (PageNo page = freed->first; page < freed->end(); ++page) set_saved(page, false);
    discard(*freed);
  }
  for (uffd_msg& event : inbox) event.event = 0;
  return std::span(copy).first(count);
}

void LinuxGuestMemory::report(const uffd_msg& event) {
  const std::optional<PageRange> pages = faults_.pages_of(event);
  if (pages && event.event == UFFD_EVENT_REMOVE) return observer_->on_free(*pages);
  if (!pages || event.event != UFFD_EVENT_PAGEFAULT) {
    return stop({Code::invalid, "the guest's userfaultfd reports more than its memory's faults"});
  }
  const uint64_t flags = event.arg.pagefault.flags;
  const Fault on_hole =
      (flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0 ? Fault::write_hole : Fault::read_hole;
  observer_->on_fault(pages->first,
                      (flags & UFFD_PAGEFAULT_FLAG_WP) != 0 ? Fault::write_protected : on_hole);
}

std::vector<PageRange> LinuxGuestMemory::present() const {
  std::vector<PageRange> runs;
  for (off_t end = 0;;) {
    const off_t start = ::lseek(memory_.get(), end, SEEK_DATA);
    if (start < 0) return runs;
    end = ::lseek(memory_.get(), start, SEEK_HOLE);
    if (end <= start) {
      end = start + offset_of(1);  // A free's discard came in between.
      continue;
    }
    runs.push_back(
        {static_cast<PageNo>(start / kPageSize), static_cast<uint32_t>((end - start) / kPageSize)});
  }
}

bool LinuxGuestMemory::is_present(PageNo page) const {
  return ::lseek(memory_.get(), offset_of(page), SEEK_DATA) == offset_of(page);
}

Result<uint32_t> LinuxGuestMemory::install(PageNo first, ByteView contents) {
  if (freeing_) return 0;
  return faults_.copy(first, contents);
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

bool LinuxGuestMemory::is_saved(PageNo page) const {
  return (notes_.as<uint64_t>(kPageSize)[page / 64] & bit_of(page)) != 0;
}

void LinuxGuestMemory::set_saved(PageNo page, bool saved) {
  uint64_t& word = notes_.as<uint64_t>(kPageSize)[page / 64];
  word = saved ? word | bit_of(page) : word & ~bit_of(page);
}

bool LinuxGuestMemory::take_accessed(PageNo page) {
  const std::atomic_ref word(accessed_.as<uint64_t>()[page / 64]);
  if ((word.load(std::memory_order_relaxed) & bit_of(page)) == 0) return false;
  word.fetch_and(~bit_of(page));
  return true;
}

void LinuxGuestMemory::stop(Error reason) {
  if (std::exchange(observer_, nullptr) != nullptr) on_stop_(reason);
}

}  // namespace tierswap
