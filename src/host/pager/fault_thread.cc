#include "host/pager/fault_thread.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "host/pager/tuning.h"
#include "io/linux/fibers.h"
#include "io/linux/spare_cores.h"

namespace tierswap {
namespace {

Fd make_eventfd() {
  Fd made(::eventfd(0, EFD_CLOEXEC));
  if (!made) throw std::system_error(errno, std::generic_category());
  return made;
}

}  // namespace

FaultThread::FaultThread(const Userfaultfd& faults, Remapper& remapper, CoreHandoff handoff,
                         GuestMemory::Observer& observer, OnError on_error)
    : faults_(faults),
      remapper_(remapper),
      handoff_(std::move(handoff)),
      observer_(observer),
      closing_(make_eventfd()),
      thread_([this, on_error = std::move(on_error)](const std::stop_token& closed) {
        if (const Result<> ran = run(closed); !ran) on_error(ran.error());
        has_ended_ = true;
      }) {}

FaultThread::~FaultThread() { try_stop(); }

bool FaultThread::try_stop() {
  if (thread_.request_stop()) ::eventfd_write(closing_.get(), 1);
  return has_ended_;
}

Result<> FaultThread::run(const std::stop_token& closed) {
  ::pthread_setname_np(::pthread_self(), "faults");
  handoff_.start();
  Result<> outcome;
  Fibers fibers(faults_.fd(), tuning::kMaxOverlappedFaults, [&] {
    if (Result<> served = serve(); !served) outcome = std::move(served);
    return outcome && !closed.stop_requested();
  });
  for (;;) {
    Waits waits{{{closing_.get(), POLLIN, 0}, {faults_.fd(), POLLIN, 0}}};
    await(waits);
    if (waits[0].revents != 0) return {};
    // A userfaultfd in blocking mode always polls with an error, which would make this loop spin.
    if ((waits[1].revents & POLLERR) != 0) {
      return fail(Code::invalid, "the guest's userfaultfd must not block");
    }
    if (!fibers.run()) return outcome;
  }
}

// A thread that is not on the faulting core has to be woken across cores, which polling avoids.
void FaultThread::await(Waits& waits) {
  const Time began = std::chrono::steady_clock::now();
  const bool polls =
      !handoff_.can_follow() && last_wait_ < tuning::kFaultPollTime && has_spare_cores();
  handoff_.set_polling(polls);
  while (polls && std::chrono::steady_clock::now() < began + tuning::kFaultPollTime) {
    if (::poll(waits.data(), waits.size(), 0) > 0) return;
    std::this_thread::yield();
  }
  handoff_.set_polling(false);
  TEMP_FAILURE_RETRY(::poll(waits.data(), waits.size(), -1));
  last_wait_ = std::chrono::steady_clock::now() - began;
}

Result<> FaultThread::serve() {
  std::array<uffd_msg, tuning::kMaxFaultsAtOnce> buffer;
  const Result<std::span<uffd_msg>> read = faults_.read(buffer);
  if (!read) return fail(read);
  const std::span events = *read;
  std::array<Fault, tuning::kMaxFaultsAtOnce> faults;
  size_t count = 0;
  for (const uffd_msg& event : events) {
    const std::optional<PageNo> page = faults_.faulted_page(event);
    if (!page) {
      return fail(Code::invalid, "the guest's userfaultfd reports more than its memory's faults");
    }
    if (const std::optional<Fault> fault = fault_for_pager(event, *page)) faults[count++] = *fault;
  }
  if (count == 0) return {};
  observer_.on_faults(std::span(faults).first(count),
                      [&] { handoff_.begin(faults[0].thread, faults[0].page); });
  handoff_.end();
  return {};
}

// Empty for a minor fault that has been served here. To the pager, a stray is a hole, and any touch
// of an unmapped, protected page is a store.
std::optional<Fault> FaultThread::fault_for_pager(const uffd_msg& event, PageNo page) {
  const uint64_t flags = event.arg.pagefault.flags;
  const auto thread = static_cast<pid_t>(event.arg.pagefault.feat.ptid);
  bool is_protected = (flags & UFFD_PAGEFAULT_FLAG_WP) != 0;
  if ((flags & UFFD_PAGEFAULT_FLAG_MINOR) != 0) {
    const Remapper::Outcome outcome = remapper_.map(page, [&] {
      handoff_.begin(thread, page);
      if (const CoreHandoff::Binding binding({page, 1}); binding) faults_.wake({page, 1});
    });
    if (outcome == Remapper::Outcome::woken) {
      handoff_.end();
      return std::nullopt;
    }
    is_protected = outcome == Remapper::Outcome::is_protected;
  }
  const bool writes = (flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0;
  const Fault::Kind of_hole = writes ? Fault::Kind::write_hole : Fault::Kind::read_hole;
  return Fault{.page = page,
               .kind = is_protected ? Fault::Kind::write_protected : of_hole,
               .thread = thread};
}

}  // namespace tierswap
