#include "host/pager/memory_endpoint.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <fstream>
#include <sstream>

#include "base/deferred.h"
#include "base/size.h"
#include "host/pager/guest_terms.h"
#include "host/pager/hot_pages.h"
#include "host/pager/linux_guest_memory.h"
#include "host/pager/node_clearer.h"
#include "host/pager/pager.h"
#include "host/pager/released_ram.h"
#include "host/pager/stopped_guest.h"
#include "host/pager/tuning.h"
#include "host/pager/untouched_ram.h"
#include "host/swap/tuning.h"
#include "io/linux/unix_listener.h"
#include "io/signal.h"

namespace tierswap {
namespace {

bool is_hung_up(const Fd& socket) {
  pollfd state{.fd = socket.get()};
  return ::poll(&state, 1, 0) > 0;
}

bool concerns_guest(const pb::VmLimits& changes) {
  return changes.resident_bytes() != 0 || changes.minimum_bytes() != 0 ||
         changes.maximum_bytes() != 0 || changes.weight() != 0;
}

// A recovery may bring a lower quota than a running guest has had, such as one whose change got no
// answer from etcd. To refuse that guest would end it, so it is entitled to as much as it needs.
void fit_to_quota(LinuxGuestMemory& memory, const pb::VmSpec& vm) {
  ResidentLimits limits = memory.limits();
  const uint64_t pages = memory.pages();
  if (!failed_with(Pager::admit(vm, pages, limits.entitlement), Code::over_quota)) return;
  const uint64_t quota = std::min(pages, vm.quota_bytes() / kPageSize);
  const uint64_t needed = std::min(pages, pages - quota + tuning::kMinQuotaSlackPages);
  limits.entitlement = std::max<uint64_t>(limits.entitlement, needed);
  if (limits.maximum != 0) limits.maximum = std::max(limits.maximum, limits.entitlement);
  memory.set_limits(limits);
}

// Those of a start that has failed may be left. A guest's hello has its launcher's entitlement.
bool are_for(const LinuxGuestMemory& memory, const pb::GuestTerms& terms) {
  const uint64_t pages = terms.limits().resident_bytes() / kPageSize;
  return std::min<uint64_t>(pages, memory.pages()) == memory.limits().entitlement;
}

enum class Paging : uint8_t { on, ending, ended };

// The lock file is empty unless the swap space may hold a guest's pages. So while a guest lives, a
// non-empty file shows that the VM is memory, even if `is_memory` was lost with the host's disk.
// It holds the guest's minimum, which the next daemon reserves until the guest attaches again, then
// the most pages that the guest can be holding, and then how far it has been unpaged.
class Endpoint final : public MemoryEndpoint {
 public:
  Endpoint(LinuxLoop& loop, MemoryBackend backend, VmMode& mode,
           std::unique_ptr<UnixListener> listener, std::string path, Fd lock, bool shields)
      : loop_(loop),
        backend_(backend),
        mode_(mode),
        listener_(std::move(listener)),
        path_(std::move(path)),
        lock_(std::move(lock)),
        shields_(shields),
        changed_(loop) {
    const bool had_guest = ::lseek(lock_.get(), 0, SEEK_END) > 0;
    if (had_guest) mode_.recall_as_memory();
    if (int64_t pages = 0; ::pread(lock_.get(), &pages, sizeof pages, 0) == sizeof pages)
      reservation_.set(pages);
    std::ignore = ::pread(lock_.get(), &paging_, sizeof paging_, 2 * sizeof(int64_t));
    if (had_guest || (mode_.is_memory() && backend_.space.used_pages() > 0)) {
      releasing_.emplace().spawn(release_pages());
    }
    tasks_.spawn(accept_loop());
    tasks_.spawn(stand_in_loop());
  }

  bool try_stop() override { return guest_ == nullptr || guest_->pager.try_stop(); }

  void check_for_departure() override {
    if (guest_ == nullptr) return;
    if (guest_->link == Link::stand_in && !attach::is_locked(lock_))
      ::shutdown(guest_->socket.get(), SHUT_RDWR);
    if (is_hung_up(guest_->socket)) guest_->memory.try_end_reports();
  }

  void stop_guest(std::string reason) override {
    if (guest_ != nullptr)
      attach::send_notice(guest_->socket, fail(Code::not_found, std::move(reason)));
    ::unlink(attach::lock_path(path_).c_str());
    ::unlink(hot_pages_path(path_).c_str());
    ::unlink(attach::versions_path(path_).c_str());
    remove_terms(path_);
    remove_hello_note(path_);
  }

  Task<Result<>> set_limits(pb::VmLimits changes, Task<Result<>> set_quota) override {
    if (changes.unpage() && is_released()) co_return {};
    const Result<ResidentLimits> wanted = check_limits(changes);
    if (!wanted) co_return fail(wanted);
    const Paging paging =
        unpages_after(changes, paging_ == Paging::ending) ? Paging::ending : Paging::on;
    if (guest_ != nullptr) {
      const int64_t minimum = paging == Paging::ending
                                  ? guest_->memory.pages()
                                  : minimum_of(guest_->memory, *wanted, changes.quota_bytes());
      if (const Result<> fits = reservation_.check(minimum); !fits) co_return fits;
      if (const Result<> fits = check_cgroups(guest_->memory, minimum); !fits) co_return fits;
      if (paging == Paging::ending) {
        if (const Result<> fits = check_cpuset(*guest_); !fits) co_return fits;
      }
      reserve(std::max(minimum, minimum_of(guest_->memory)));
    }
    // A crash may leave the old quota or the new one. The higher entitlement works with both.
    const ResidentLimits before = guest_ != nullptr ? guest_->memory.limits() : ResidentLimits();
    if (guest_ != nullptr && wanted->entitlement > before.entitlement) {
      guest_->memory.set_limits(*wanted);
    }
    changing_limits_ = true;
    const Result<> result = co_await set_quota;
    changing_limits_ = false;
    changed_.notify();
    if (guest_ == nullptr) co_return result;
    guest_->memory.set_limits(result ? *wanted : before);
    if (result) {
      note_paging(paging);
      guest_->pager.set_limits(in_force(guest_->memory));
      follow_order(*guest_);
    }
    reserve(minimum_of(guest_->memory));
    co_return result;
  }

  bool has_guest() const override { return guest_ != nullptr || attach::is_locked(lock_); }
  bool awaits_guest() const override {
    return guest_ == nullptr && paging_ != Paging::ended && attach::is_locked(lock_);
  }
  uint64_t resident_limit_bytes() const override {
    return guest_ != nullptr ? in_force(guest_->memory).entitlement * kPageSize : 0;
  }
  pb::GuestMemoryStatus status() const override {
    pb::GuestMemoryStatus status;
    if (guest_ != nullptr) {
      status = guest_->pager.status();
      status.set_spilled_bytes(guest_->memory.spilled_pages() * kPageSize);
      return status;
    }
    status.set_is_released(is_released());
    status.set_was_refused(was_refused_);
    return status;
  }
  bool is_resident(PageNo page) const override {
    return guest_ != nullptr && guest_->pager.is_resident(page);
  }
  Task<Bytes> hot_pages(uint32_t count) override {
    if (guest_ == nullptr) co_return Bytes();
    co_return co_await guest_->pager.hot_pages(count);
  }

 private:
  enum class Link : uint8_t {
    full,
    old,       // The library of release 0.1.0 does not know the notice of a release.
    stand_in,  // No notice reaches the guest.
  };

  struct Guest {
    const Fd& socket;
    LinuxGuestMemory& memory;
    Pager pager;
    Link link;
    bool has_hung_up = false;
    bool has_all_pages = false;
    bool is_leaving = false;
    std::optional<Scope> unpaging{};
  };

  // A guest that is stopped keeps its lock, although it needs no daemon any more.
  bool is_released() const { return paging_ == Paging::ended && attach::is_locked(lock_); }

  void follow_order(Guest& guest) {
    if (paging_ != Paging::ending) {
      guest.unpaging.reset();
      guest.has_all_pages = false;
    } else if (!guest.unpaging) {
      guest.unpaging.emplace().spawn(unpage(guest));
    }
  }

  // Once released, it takes what it has yet to touch at once. So borrowers must have given that up.
  Task<> unpage(Guest& guest) {
    co_await guest.pager.bring_all_back();
    while (guest.memory.noted_limit() < guest.memory.pages() || !check_cpuset(guest))
      co_await loop_.sleep(tuning::kGrantInterval);
    guest.has_all_pages = true;
    changed_.notify();
  }

  Task<> await_hang_up(Guest& guest, Watch& watch) {
    co_await watch.hung_up();
    guest.has_hung_up = true;
    changed_.notify();
  }

  // Returns whether the guest is to be released.
  Task<bool> page(LinuxGuestMemory::Link link, LinuxGuestMemory& memory, Link kind) {
    const auto cgroups = std::bind_front(read_room_of_cgroups, memory.process(), socket_folder());
    Guest guest{link.socket, memory, {loop_, backend_, memory, in_force(memory), cgroups}, kind};
    guest_ = &guest;
    const Deferred detach([this] { guest_ = nullptr; });
    std::ostringstream hot;  // Unlike an iterator, this does not throw if a read fails.
    hot << std::ifstream(hot_pages_path(path_), std::ios::binary).rdbuf();
    guest.pager.expect_hot(std::move(hot).str());
    ::unlink(hot_pages_path(path_).c_str());
    Scope watching;
    watching.spawn(await_hang_up(guest, link.watch));
    watching.spawn(clear_overbooked_nodes(loop_, memory));
    follow_order(guest);
    while (!guest.has_hung_up && (!guest.has_all_pages || changing_limits_))
      co_await changed_.wait();
    guest.is_leaving = !guest.has_hung_up;
    for (Retry retry(loop_, tuning::kThreadEndRetry); !guest.pager.try_stop();)
      co_await retry.wait();
    co_return !guest.has_hung_up;
  }

  ResidentLimits in_force(const LinuxGuestMemory& memory) const {
    ResidentLimits limits = memory.limits();
    if (paging_ == Paging::ending)
      limits.entitlement = limits.minimum = limits.maximum = memory.pages();
    return limits;
  }

  int64_t minimum_of(const LinuxGuestMemory& memory, ResidentLimits limits, uint64_t quota) const {
    MemoryShare share;
    limits.describe(share, memory.pages(), quota, backend_.budget.sharing());
    return share.minimum;
  }
  int64_t minimum_of(const LinuxGuestMemory& memory) const {
    return minimum_of(memory, in_force(memory), backend_.space.spec().quota_bytes());
  }

  void reserve(int64_t pages) {
    reservation_.set(pages);
    std::ignore = ::pwrite(lock_.get(), &pages, sizeof pages, 0);
  }

  void note_limit(int64_t pages) {
    std::ignore = ::pwrite(lock_.get(), &pages, sizeof pages, sizeof(int64_t));
  }

  void note_paging(Paging paging) {
    if (std::exchange(paging_, paging) == paging) return;
    std::ignore = ::pwrite(lock_.get(), &paging_, sizeof paging_, 2 * sizeof(int64_t));
  }

  // A daemon of 0.2.0 has noted none.
  int64_t noted_limit() const {
    const auto all = static_cast<int64_t>(backend_.space.spec().size_bytes() / kPageSize);
    int64_t pages = all;
    std::ignore = ::pread(lock_.get(), &pages, sizeof pages, sizeof(int64_t));
    return std::clamp<int64_t>(pages, 0, all);
  }

  // Returns the guest's new limits, if it can work within them.
  Result<ResidentLimits> check_limits(const pb::VmLimits& changes) const {
    if (guest_ == nullptr) {
      if (awaits_guest())
        return fail(Code::unreachable, "the guest of " + name() + " is attaching; try again");
      if (!concerns_guest(changes) && !changes.unpage()) return ResidentLimits();
      return fail(Code::conflict, name() + " has no paged guest; start one with `tierswap run`");
    }
    if (guest_->is_leaving)
      return fail(Code::unreachable, "the guest of " + name() + " is being released; try again");
    if (changes.unpage() && guest_->link == Link::stand_in)
      return fail(Code::unreachable, "the guest of " + name() + " is stopped; let it continue");
    if (changes.unpage() && guest_->link == Link::old) {
      return fail(Code::conflict, "release 0.1.0 started the guest of " + name() +
                                      "; migrate it to turn paging off");
    }
    const uint32_t pages = guest_->memory.pages();
    const Result<ResidentLimits> wanted = changed_limits(guest_->memory.limits(), changes, pages);
    if (!wanted) return wanted;
    pb::VmSpec spec = backend_.space.spec();
    spec.set_quota_bytes(changes.quota_bytes());
    const Result<> fits = Pager::admit(spec, pages, wanted->entitlement);
    return fits ? wanted : fail(fits);
  }

  // A guest gets its minimum whatever its cgroups allow, so Linux would kill it.
  Result<> check_cgroups(const LinuxGuestMemory& memory, int64_t minimum) {
    return reservation_.check_within(read_room_of_cgroups(memory.process(), socket_folder()),
                                     minimum);
  }

  // Once released it makes its own pages, and Linux kills it rather than leave its cpuset.
  Result<> check_cpuset(const Guest& guest) const {
    const Result<int64_t> room = read_room_of_cpuset(guest.memory.process(), socket_folder());
    if (!room) return fail(Code::unreachable, room.error().message);
    const int64_t needed = int64_t{guest.memory.pages()} - guest.pager.held_pages();
    if (needed <= *room) return {};
    return fail(
        Code::conflict,
        fmt::format("the guest of {} would need {} more on the NUMA nodes of its cpuset, "
                    "which has room for {}; make room first",
                    name(), format_size(needed * kPageSize), format_size(*room * kPageSize)));
  }

  Task<> accept_loop() {
    for (;;) {
      while (connections_ >= kMaxConnections) co_await changed_.wait();
      Fd socket = co_await listener_->accept();
      tasks_.spawn(serve(std::move(socket)));
    }
  }

  Task<> serve(Fd socket) {
    ++connections_;
    const Result<> served = co_await attach_and_page(socket);
    if (!served) attach::send_notice(socket, fail(served));
    --connections_;
    changed_.notify();
  }

  Task<Result<>> attach_and_page(const Fd& socket) {
    const std::optional<ClientProcess> process = ClientProcess::of(socket);
    if (!process) co_return fail(Code::unreachable, "the process that connected has exited");
    DiskClients& clients = mode_.disk_clients();
    // Checked at once too, so that a neighbour cannot occupy the guest's connections.
    if (const Result<> allowed = clients.check_guest(*process); !allowed) co_return allowed;
    Watch watch(loop_, socket.get());
    auto request = co_await receive_hello(socket, watch);
    if (!request) co_return fail(request);
    co_await rate_limit_attach();
    while (!reservation_.is_set() &&
           failed_with(reservation_.check(request->hello.resident_limit), Code::unreachable))
      co_await loop_.sleep(tuning::kGuestLockPollInterval);
    if (guest_ != nullptr && guest_->link == Link::stand_in)
      ::shutdown(guest_->socket.get(), SHUT_RDWR);
    if (!co_await wait_until_unattached())
      co_return fail(Code::conflict, name() + " has a guest already");
    if (const Result<> allowed = clients.check_guest(*process); !allowed) co_return allowed;
    if (const Result<> free = mode_.check_not_a_disk(); !free) co_return free;
    // While its hello waited, the guest may have mapped other memory at those addresses.
    if (is_hung_up(socket)) co_return fail(Code::unreachable, "the guest has hung up");
    const Link link = request->descriptors.size() > attach::kVersions ? Link::full : Link::old;
    co_return co_await admit_and_page(socket, watch, link, *process, std::move(*request));
  }

  // It is a task of its own, since an admission ends release_pages().
  Task<> stand_in_loop() {
    for (bool has_failed = false;;) {
      co_await wants_stand_in_.wait();
      if (connections_ > 0 || changing_limits_ || paging_ != Paging::on || !awaits_guest())
        continue;
      ++connections_;
      const Result<> paged = co_await stand_in_for_guest();
      --connections_;
      changed_.notify();
      if (!std::exchange(has_failed, !paged) && !paged) {
        spdlog::warn("the guest of {} keeps its memory until it attaches again: {}", name(),
                     paged.error().message);
      }
      co_await loop_.sleep(tuning::kLenderReturnTimeout);
    }
  }

  // Pages a guest that does not attach again, until it does or ends.
  Task<Result<>> stand_in_for_guest() {
    Result<StandIn> stand_in = StandIn::for_guest_of(path_);
    if (!stand_in) co_return fail(stand_in);
    spdlog::info("the guest of {} does not attach again, and is paged without its help", name());
    Watch watch(loop_, stand_in->socket.get());
    Scope acting;
    acting.spawn(stand_in->act(loop_, lock_));
    co_return co_await admit_and_page(stand_in->socket, watch, Link::stand_in, stand_in->process,
                                      std::move(stand_in->request));
  }

  Task<Result<>> admit_and_page(const Fd& socket, Watch& watch, Link kind, ClientProcess process,
                                attach::Request request) {
    const HelloNote note = HelloNote::of(process, request);
    const LinuxGuestMemory::Link link{socket, watch, std::bind_front(&Endpoint::note_limit, this),
                                      process.id};
    const auto memory = LinuxGuestMemory::adopt(link, std::move(request), backend_.space.spec());
    if (!memory) co_return fail(memory);
    if (const Result<> admitted = admit(**memory, process); !admitted) co_return admitted;
    const Result<> kept = (*memory)->keep_versions_in(attach::versions_path(path_), backend_.cache);
    if (!kept) co_return kept;

    if (shields_) process.shield_from_oom_killer();
    mode_.take_as_memory();
    releasing_.reset();
    reserve(minimum_of(**memory));
    note_limit((*memory)->pages());
    leave_hello_note(path_, note);
    const PageRange may_be_huge{0, (*memory)->pages_per_huge_page() ? (*memory)->pages() : 0};
    attach::send_notice(socket, attach::Notice{attach::Notice::Kind::admitted, may_be_huge});
    const bool has_all_pages = co_await page(link, **memory, kind);
    // No page may be evicted from a guest that can find a release among its notices.
    if (has_all_pages) remove_hello_note(path_);
    if (has_all_pages && note_released_ram(socket_folder(), note) && (*memory)->try_release()) {
      note_paging(Paging::ended);
      spdlog::info("the guest of {} has all of its pages, and is paged no more", name());
    }
    releasing_.emplace().spawn(release_pages());
    co_return {};
  }

  // Only `unreachable` does not stop a guest that is attaching again. Terms outlast an attempt that
  // fails so, or is cut short, although the guest's notes are then no longer blank.
  Result<> admit(LinuxGuestMemory& memory, const ClientProcess& process) {
    DiskClients& clients = mode_.disk_clients();
    const uint32_t pages_admitted =
        memory.has_attached_before() ? clients.pages_admitted(process) : 0;
    Result<pb::GuestTerms> terms = fail(Code::not_found);
    if (pages_admitted == 0) terms = read_terms(path_);
    if (failed_with(terms, Code::io)) return fail(Code::unreachable, terms.error().message);
    if (terms && !are_for(memory, *terms)) terms = fail(Code::not_found);
    const bool is_running = memory.has_attached_before() && !terms;
    if (!is_running || paging_ == Paging::ended) note_paging(Paging::on);

    const pb::VmSpec& vm = backend_.space.spec();
    if (is_running) fit_to_quota(memory, vm);
    Result<> admitted =
        Pager::admit(vm, memory.pages(), memory.limits().entitlement, pages_admitted);
    if (admitted && terms) admitted = adopt_terms(memory, *terms);
    if (admitted && !is_running) admitted = check_dram(memory);
    if (admitted) admitted = check_cgroups(memory, is_running ? 0 : minimum_of(memory));
    was_refused_ = !admitted;
    if (admitted) {
      if (const Result<> saved = clients.set_guest(process, memory.pages()); !saved)
        return fail(Code::unreachable, saved.error().message);
    }
    if (admitted && !is_running) ::unlink(former_record_path(socket_folder(), vm.name()).c_str());
    if (admitted || terms) remove_terms(path_);
    return admitted;
  }

  Result<> adopt_terms(LinuxGuestMemory& memory, const pb::GuestTerms& terms) {
    const Result<ResidentLimits> limits = changed_limits({}, terms.limits(), memory.pages());
    if (!limits) return fail(limits);
    memory.set_limits(*limits);
    // The minimum of a whole can be this much more than those of its parts.
    const int64_t slack =
        terms.former_dimms().empty()
            ? 0
            : tuning::kMinQuotaSlackPages + memory.pages() / tuning::kPagesPerLenderQuotaSlack;
    reservation_.inherit(Time(Duration(terms.began_at())),
                         {terms.former_dimms().begin(), terms.former_dimms().end()},
                         slack + static_cast<int64_t>(terms.unpaged_bytes() / kPageSize));
    return {};
  }

  Result<> check_dram(const LinuxGuestMemory& memory) const {
    const Result<> fits = reservation_.check(minimum_of(memory));
    return fits ? fits : fail(Code::no_space, fits.error().message);
  }

  Task<Result<attach::Request>> receive_hello(const Fd& socket, Watch& watch) {
    const TimerId timeout = loop_.at(loop_.now() + tuning::kAttachHelloTimeout,
                                     [&socket] { ::shutdown(socket.get(), SHUT_RDWR); });
    const Deferred cancel_timeout([&] { loop_.cancel(timeout); });
    co_await watch.readable();
    co_return attach::receive_hello(socket);
  }

  Task<> rate_limit_attach() {
    while (loop_.now() < next_attach_) co_await loop_.sleep(next_attach_ - loop_.now());
    const auto pages = static_cast<int64_t>(backend_.space.spec().size_bytes() / kPageSize);
    next_attach_ = loop_.now() + tuning::kAttachIntervalPerPage * pages;
  }

  Task<bool> wait_until_unattached() {
    const Time deadline = loop_.now() + tuning::kGuestHandOverTimeout;
    while (guest_ != nullptr && loop_.now() < deadline) co_await changed_.wait(deadline);
    // A loop that has stood still may not have seen the hang-up yet. To refuse the same guest's
    // next connection would end that guest.
    while (guest_ != nullptr && is_hung_up(guest_->socket)) co_await changed_.wait();
    while (changing_limits_) co_await changed_.wait();
    co_return guest_ == nullptr;
  }

  // Frees a departed guest's pages, but not while it holds the lock, since it may attach again.
  Task<> release_pages() {
    reservation_.note_guest_left();
    if (attach::is_locked(lock_)) {
      std::optional<MemoryBudget::Absentee> absent;
      if (paging_ == Paging::ended) {
        reservation_.set(0);
      } else {
        absent.emplace(reservation_, noted_limit());
      }
      while (attach::is_locked(lock_)) {
        if (backend_.budget.lacks_what_absentees_hold()) wants_stand_in_.notify();
        co_await loop_.sleep(tuning::kGuestLockPollInterval);
      }
    }
    remove_hello_note(path_);
    note_paging(Paging::on);
    ::unlink(attach::versions_path(path_).c_str());
    reservation_.set(0);
    co_await release_guest_pages(loop_, backend_.space);
    std::ignore = ::ftruncate(lock_.get(), 0);
  }

  std::filesystem::path socket_folder() const { return std::filesystem::path(path_).parent_path(); }
  std::string name() const { return "VM " + backend_.space.spec().name(); }

  LinuxLoop& loop_;
  MemoryBackend backend_;
  VmMode& mode_;
  std::unique_ptr<UnixListener> listener_;
  std::string path_;
  Fd lock_;
  bool shields_;
  MemoryBudget::Reservation reservation_{backend_.budget,
                                         guest_name_of(backend_.space.spec().name())};
  Guest* guest_ = nullptr;
  Paging paging_ = Paging::on;
  bool was_refused_ = false;
  bool changing_limits_ = false;
  size_t connections_ = 0;
  Time next_attach_{};
  Signal changed_;  // A connection has closed, or a change of limits has ended.
  Signal wants_stand_in_{loop_};
  std::optional<Scope> releasing_;
  Scope tasks_;
};

}  // namespace

bool unpages_after(const pb::VmLimits& changes, bool unpages_now) {
  return changes.has_unpage() ? changes.unpage() : unpages_now && !concerns_guest(changes);
}

Result<ResidentLimits> changed_limits(ResidentLimits limits, const pb::VmLimits& changes,
                                      uint32_t pages) {
  const auto change = [&](uint32_t& limit, uint64_t bytes) {
    if (bytes != 0) limit = std::clamp<uint64_t>(bytes / kPageSize, 1, pages);
  };
  change(limits.entitlement, changes.resident_bytes());
  change(limits.minimum, changes.minimum_bytes());
  change(limits.maximum, changes.maximum_bytes());
  if (changes.weight() != 0) {
    if (!ResidentLimits::is_weight(changes.weight())) {
      return fail(Code::invalid, "the weight must be from 0.01 to 100");
    }
    limits.weight = static_cast<float>(changes.weight());
  }
  if (limits.minimum > limits.entitlement ||
      (limits.maximum != 0 && limits.maximum < limits.entitlement)) {
    return fail(Code::invalid,
                "the guest's entitlement of " + format_size(limits.entitlement * kPageSize) +
                    " must lie between its minimum and its maximum; change them together");
  }
  return limits;
}

Result<std::unique_ptr<MemoryEndpoint>> MemoryEndpoint::open(LinuxLoop& loop, MemoryBackend backend,
                                                             VmMode& mode, const std::string& path,
                                                             bool shields) {
  auto listener = UnixListener::open(loop, path);
  if (!listener) return fail(listener);
  const std::string lock_path = attach::lock_path(path);
  Fd lock(::open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!lock) return fail_errno("cannot open " + lock_path);
  return std::make_unique<Endpoint>(loop, backend, mode, std::move(*listener), path,
                                    std::move(lock), shields);
}

}  // namespace tierswap
