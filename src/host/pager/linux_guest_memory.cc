#include "host/pager/linux_guest_memory.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/deferred.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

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
    return fail(Code::invalid,
                "the guest's memory is not a sealed memfd of the size that it claims");
  }
  auto faults = Userfaultfd::adopt(std::move(fds[attach::kUserfaultfd]),
                                   {request.hello.address, request.hello.free_window, pages});
  if (!faults) return fail(faults);
  auto state = map_checked(fds[attach::kPagerState], attach::pager_state_bytes(pages));
  if (!state) return fail(state);
  auto accessed = fds.size() > attach::kAccessedBits
                      ? map_checked(fds[attach::kAccessedBits], attach::bitmap_bytes(pages))
                      : Mapping();
  if (!accessed) return fail(accessed);

  VmId& owner = state->as<PagerState>()->vm;
  if (owner != VmId{} && owner != vm) return fail(Code::not_found, "the guest's VM was removed");
  owner = vm;
  std::shared_ptr<LinuxGuestMemory> memory(new LinuxGuestMemory(
      loop, std::move(fds[attach::kMemory]), std::move(*faults), std::move(on_stop)));
  memory->state_ = std::move(*state);
  memory->accessed_ = std::move(*accessed);
  const uint32_t changed_limit = memory->state().resident_limit;
  memory->set_resident_limit(changed_limit != 0 ? changed_limit : request.hello.resident_limit);
  memory->replay_inbox();
  return memory;
}

LinuxGuestMemory::LinuxGuestMemory(LinuxLoop& loop, Fd memory, Userfaultfd faults, OnStop on_stop)
    : loop_(loop),
      memory_(std::move(memory)),
      faults_(std::move(faults)),
      on_stop_(std::move(on_stop)) {}

// If the guest has exited, closing the memfd frees all its memory, which can take seconds.
LinuxGuestMemory::~LinuxGuestMemory() {
  std::thread([memory = std::move(memory_)] {}).detach();
}

void LinuxGuestMemory::observe(Observer* observer) {
  observer_ = observer;
  reader_.reset();
  replay_inbox();
  if (observer == nullptr) return;
  reader_.reset(new EventReader{.watch = Watch(loop_, faults_.fd())});
  reader_->task.spawn(event_loop(reader_->watch));
}

Task<> LinuxGuestMemory::event_loop(Watch& watch) {
  while (observer_ != nullptr) {
    co_await watch.readable();
    if (observer_ != nullptr) co_await read_events();
  }
}

Task<> LinuxGuestMemory::read_events() {
  const Result<std::span<uffd_msg>> read = faults_.read(state().inbox);
  if (!read) co_return stop(read.error());
  // A userfaultfd in blocking mode always polls as readable, which would make this loop spin.
  if (read->empty() && (::fcntl(faults_.fd(), F_GETFL) & O_NONBLOCK) == 0) {
    co_return stop({Code::invalid, "the guest's userfaultfd must not block"});
  }
  Events copy;  // The guest could change the inbox while it is being acted on.
  const std::span events = std::span(copy).first(read->size());
  std::ranges::copy(*read, copy.begin());
  std::atomic_signal_fence(std::memory_order_seq_cst);

  // A REMOVE event outside the free window is a MADV_DONTNEED, and needs nothing done: the pages
  // keep their contents and their protection, and the kernel maps them again by itself.
  std::vector<PageRange> frees;
  for (const uffd_msg& event : events) {
    if (const auto freed = faults_.freed_pages(event)) frees.push_back(*freed);
  }
  if (!frees.empty()) co_await apply_frees(frees);
  clear_inbox();
  for (const uffd_msg& event : events) {
    if (observer_ != nullptr && event.event != UFFD_EVENT_REMOVE) report_fault(event);
  }
  loop_.expect_requests();
}

// Reading the events has let the guest's freeing threads continue. If a page were installed after
// one of these frees, a later one could punch it out again, and so could a new daemon that replays
// the inbox. So the memory stays busy until the last free is applied and the inbox is cleared.
Task<> LinuxGuestMemory::apply_frees(std::span<const PageRange> frees) {
  freeing_ = true;
  const Deferred ended([this] { freeing_ = false; });
  for (const PageRange& freed : frees) {
    if (freed.count < tuning::kLargeGuestFreePages) {
      discard(freed);
    } else {
      co_await discard_on_thread(freed);
    }
    // An eviction may set a saved bit at any yield, until the observer is told of the free.
    for (PageRange slice{freed.first, 0}; slice.end() < freed.end();) {
      if (slice.count > 0) co_await loop_.yield();
      slice = {slice.end(), std::min(freed.end() - slice.end(), tuning::kGuestFreeSlicePages)};
      clear_saved_bits(slice);
      if (&freed == &frees.back() && slice.end() == freed.end()) {
        clear_inbox();
        freeing_ = false;
      }
      if (observer_ != nullptr) observer_->on_free(slice);
    }
  }
}

// A large hole takes milliseconds to punch, or to wait for while the guest punches it. So this
// uses neither the loop nor its offload thread, which other guests' evictions need.
Task<> LinuxGuestMemory::discard_on_thread(PageRange pages) {
  const Promise<> done;
  const std::jthread discarder([this, pages, done] {
    discard(pages);
    loop_.post_from_any_thread([done] { done.set(); });
  });
  co_await done.future();
}

void LinuxGuestMemory::replay_inbox() {
  const Events unfinished = state().inbox;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  for (const uffd_msg& event : unfinished) {
    if (const auto freed = faults_.freed_pages(event)) {
      clear_saved_bits(*freed);
      discard(*freed);
    }
  }
  clear_inbox();
}

void LinuxGuestMemory::clear_inbox() {
  std::atomic_signal_fence(std::memory_order_seq_cst);  // A crash must find the bits cleared.
  for (uffd_msg& event : state().inbox) event.event = 0;
}

void LinuxGuestMemory::clear_saved_bits(PageRange pages) {
  for (PageNo page = pages.first; page < pages.end(); ++page) set_saved(page, false);
}

void LinuxGuestMemory::report_fault(const uffd_msg& event) {
  const std::optional<PageNo> page = faults_.faulted_page(event);
  if (!page) {
    return stop({Code::invalid, "the guest's userfaultfd reports more than its memory's faults"});
  }
  const uint64_t flags = event.arg.pagefault.flags;
  const Fault on_hole =
      (flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0 ? Fault::write_hole : Fault::read_hole;
  observer_->on_fault(*page,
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
  return (state_.as<uint64_t>(kPageSize)[page / 64] & bit_of(page)) != 0;
}

void LinuxGuestMemory::set_saved(PageNo page, bool saved) {
  uint64_t& word = state_.as<uint64_t>(kPageSize)[page / 64];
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
