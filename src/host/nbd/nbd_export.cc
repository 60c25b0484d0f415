#include "host/nbd/nbd_export.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <thread>

#include "attach/copy_guard.h"
#include "host/nbd/session.h"
#include "io/linux/unix_listener.h"

namespace tierswap {
namespace {

// Each session has its input, and a chunk in each of the three budgets.
constexpr uint64_t kSessionBytes = nbd::ClientSocket::kInputBytes + 3 * tuning::kNbdChunkBytes;
static_assert(NbdExport::kMaxSessions * kSessionBytes + tuning::kNbdReservedChangeBytes +
                  tuning::kNbdReservedReadBytes + tuning::kNbdReservedRetryBytes +
                  tuning::kNbdMaxParkedReads * sizeof(nbd::ReadQueue::Read) <=
              NbdExport::kMaxRequestBytes);

class Export final : public NbdExport {
 public:
  Export(LinuxLoop& shard, DiskBackend backend, VmMode& mode, nbd::BorrowedBytes& borrowed,
         const std::string& socket, Duration write_timeout, std::unique_ptr<UnixListener> listener)
      : shard_(shard),
        spec_(backend.space.spec()),
        mode_(mode),
        lease_(backend.lease),
        guest_wait_(backend.metrics.guest_wait),
        guard_(attach::guard_path(socket)),
        listener_(std::move(listener)),
        shared_{
            .disk{loop_, shard, backend, write_timeout},
            .copy{socket, spec_.size_bytes()},
            .pause{loop_, socket},
            .changes{loop_, borrowed, tuning::kNbdReservedChangeBytes, tuning::kNbdMaxBudgetBytes},
            .reads{
                .ready{loop_, borrowed, tuning::kNbdReservedReadBytes, tuning::kNbdMaxBudgetBytes},
                .retried{loop_, borrowed, tuning::kNbdReservedRetryBytes,
                         tuning::kNbdReservedRetryBytes}},
            .session_ended = Signal(loop_)} {
    scope_->spawn(accept_loop());
    // QEMU does not connect again until it has a request.
    if (shared_.pause.is_paused()) counting_.spawn(count_pauses());
  }

  ~Export() override {
    loop_.stop();
    thread_.join();
  }

  void take_clients_of(Fd listener) override { scope_->spawn(drain(std::move(listener))); }

  bool try_stop() override {
    if (scope_) loop_.stop();
    scope_.reset();
    listener_.reset();
    return has_thread_ended_ && shared_.disk.try_stop();
  }

  bool has_paused_guest() const override {
    return shared_.pause.is_paused() && !mode_.disk_clients().has_hypervisor_exited();
  }

 private:
  Task<> accept_loop() {
    while (true) co_await admit(co_await listener_->accept());
  }

  // Its path leads to this export's own socket by now, so no more clients come.
  Task<> drain(Fd listener) {
    for (;;) {
      co_await shard_.yield();  // The VM may still be being opened.
      Fd client(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!client) co_return;
      co_await admit(std::move(client));
    }
  }

  Task<> admit(Fd client) {
    const std::optional<ClientProcess> process = ClientProcess::of(client);
    if (process && (connections_ < kMaxSessions || co_await make_room(*process)))
      scope_->spawn(serve({*process, std::make_shared<Fd>(std::move(client))}));
  }

  // Waits for the session of a client that has hung up. Otherwise it closes a connection that is
  // still in its handshake, so that idle ones cannot keep clients out. A process that would be
  // refused gets no room, or it could break every handshake of the holder.
  Task<bool> make_room(ClientProcess process) {
    const bool may_open = mode_.check_disk_client(process, DiskClients::Role::tool) ||
                          mode_.check_disk_client(process, DiskClients::Role::hypervisor);
    if (!may_open) co_return false;
    while (connections_ >= kMaxSessions && mode_.disk_clients().is_any_leaving())
      co_await shard_.sleep(tuning::kNbdLeavingPollInterval);
    if (connections_ < kMaxSessions) co_return true;
    if (negotiating_.empty()) co_return false;
    negotiating_.front()->hang_up();
    while (connections_ >= kMaxSessions) co_await shard_.yield();
    co_return true;
  }

  // The client leaves the VM's mode only after its session has ended, and the shard's loop has
  // cancelled all that the session asked of it.
  Task<> serve(DiskClients::Connection client) {
    ++connections_;
    const Deferred uncount([this] { --connections_; });
    // The VM's thread shares the socket, and cannot close it while it waits for the drive.
    const Deferred hang_up([&] { ::shutdown(client.socket->get(), SHUT_RDWR); });
    std::optional<nbd::ClientSocket> socket(std::in_place, shard_, client.socket->get());
    DiskClients::Role role{};
    if (!co_await negotiate(*socket, client, role)) co_return;
    const Deferred leave([&] { mode_.disk_clients().remove(client); });
    co_await socket->all_sent();
    if (!lease_.is_held() && !co_await await_lease(*socket)) co_return;
    Bytes unused(socket->input());
    socket.reset();
    if (role == DiskClients::Role::hypervisor && counting_.size() == 0)
      counting_.spawn(count_pauses());
    co_await on_thread_.call(run_session(client.socket, std::move(unused), role));
  }

  Task<> count_pauses() {
    for (;;) {
      const bool was_paused = has_paused_guest();
      co_await shard_.sleep(tuning::kNbdPauseCountInterval);
      if (was_paused && has_paused_guest()) guest_wait_ += tuning::kNbdPauseCountInterval;
    }
  }

  // The client's requests stay in its socket meanwhile. False if it hangs up.
  Task<bool> await_lease(nbd::ClientSocket& socket) {
    const auto notify_after = [](auto event, Signal& signal) -> Task<> {
      co_await event;
      signal.notify();
    };
    Signal ended(shard_);
    Scope waits;
    waits.spawn(notify_after(lease_.await_held(), ended));
    waits.spawn(notify_after(socket.hung_up(), ended));
    while (waits.size() == 2) co_await ended.wait();
    co_return !socket.has_hung_up();
  }

  // There is no wait between the last check of the VM's mode and adding this client to it, so a
  // memory guest or another client cannot come in between.
  Task<bool> negotiate(nbd::ClientSocket& socket, const DiskClients::Connection& client,
                       DiskClients::Role& role) {
    using Step = nbd::Negotiation::Step;
    const auto position = negotiating_.insert(negotiating_.end(), &socket);
    const Deferred leave([&] { negotiating_.erase(position); });
    if (!co_await on_thread_.call(refresh_copy())) co_return false;
    nbd::Negotiation negotiation(spec_.name(), spec_.size_bytes(), [&](bool is_hypervisor) {
      role = is_hypervisor ? DiskClients::Role::hypervisor : DiskClients::Role::tool;
      return check_client(client.process, role);
    });
    socket.send(nbd::Negotiation::greeting());
    for (Step step = Step::answered; step != Step::agreed;) {
      co_await socket.all_sent();
      if (step == Step::ended) co_return false;
      if (step == Step::needs_input && !co_await socket.receive()) co_return false;
      while (mode_.disk_clients().is_other_user_leaving(client.process))
        co_await shard_.sleep(tuning::kNbdLeavingPollInterval);
      Bytes answer;
      step = negotiation.advance(socket.input(), answer);
      if (step == Step::agreed && !add_client(client, role)) co_return false;
      socket.send(std::move(answer));
    }
    co_return true;
  }

  // Only a disk with a guard can tell whether a guest that migrates here has brought its pages. A
  // QEMU that has replaced itself in a live update has -incoming too, but its pages are here.
  Result<> check_client(const ClientProcess& process, DiskClients::Role role) const {
    const Result<> allowed = mode_.check_disk_client(process, role);
    if (!allowed) return allowed;
    if (::access(guard_.c_str(), F_OK) == 0 || !process.has_incoming_guest() ||
        mode_.disk_clients().has_admitted(process))
      return {};
    return fail(Code::conflict,
                "a guest that migrates here would not find its pages on this swap disk; move it "
                "with libvirt, which copies them. One that was saved while it used this disk can "
                "resume on a copy, which `qemu-img convert` makes from the disk's URI");
  }

  bool add_client(const DiskClients::Connection& client, DiskClients::Role role) {
    const Result<> added = mode_.add_disk_client(client, role);
    if (!added) spdlog::error("VM {} refuses a client: {}", spec_.name(), added.error().message);
    return added.has_value();
  }

  // These two run on the VM's thread.
  Task<Result<>> refresh_copy() { co_return shared_.copy.refresh(); }
  Task<> run_session(std::shared_ptr<const Fd> client, Bytes unused, DiskClients::Role role) {
    nbd::Session session(loop_, shared_, client->get(), std::exchange(unused, {}),
                         role == DiskClients::Role::hypervisor);
    co_await session.run();
  }

  LinuxLoop& shard_;
  const pb::VmSpec& spec_;
  VmMode& mode_;
  Lease& lease_;
  Duration& guest_wait_;
  std::string guard_;
  std::unique_ptr<UnixListener> listener_;
  size_t connections_ = 0;
  std::list<nbd::ClientSocket*> negotiating_;

  // The VM's thread, and what only it uses.
  LinuxLoop loop_;
  nbd::Session::Shared shared_;
  RemoteScope on_thread_{shard_, loop_};
  std::atomic<bool> has_thread_ended_ = false;
  std::thread thread_{[this] {
    ::pthread_setname_np(::pthread_self(), "nbd");
    loop_.run();
    has_thread_ended_ = true;
  }};

  Scope counting_;
  std::unique_ptr<Scope> scope_ = std::make_unique<Scope>();  // Null once it is stopping.
};

}  // namespace

Result<std::unique_ptr<NbdExport>> NbdExport::open(LinuxLoop& loop, DiskBackend backend,
                                                   VmMode& mode, nbd::BorrowedBytes& borrowed,
                                                   const std::filesystem::path& socket,
                                                   Duration write_timeout) {
  if (backend.space.has_lost_a_disk()) {
    if (const Result<> marked = attach::mark_copy_lost(socket); !marked) return fail(marked);
  }
  Result<std::unique_ptr<UnixListener>> listener = UnixListener::open(loop, socket);
  if (!listener) return fail(listener);
  try {
    return std::make_unique<Export>(loop, backend, mode, borrowed, socket, write_timeout,
                                    std::move(*listener));
  } catch (const std::runtime_error& error) {  // From a thread or an event loop that cannot start.
    return fail(Code::io, fmt::format("the host daemon is at its limit on threads or open files "
                                      "({}); raise it, or use another host",
                                      error.what()));
  }
}

}  // namespace tierswap
