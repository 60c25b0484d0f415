#include "host/nbd/nbd_export.h"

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
  Export(LinuxLoop& loop, DiskBackend backend, VmMode& mode, nbd::BorrowedBytes& borrowed,
         const std::string& socket, Duration write_timeout, std::unique_ptr<UnixListener> listener)
      : loop_(loop),
        shared_{
            .disk{loop, backend, write_timeout},
            .mode = mode,
            .copy{socket, backend.space.spec().size_bytes()},
            .changes{loop, borrowed, tuning::kNbdReservedChangeBytes, tuning::kNbdMaxBudgetBytes},
            .reads{
                .ready{loop, borrowed, tuning::kNbdReservedReadBytes, tuning::kNbdMaxBudgetBytes},
                .retried{loop, borrowed, tuning::kNbdReservedRetryBytes,
                         tuning::kNbdReservedRetryBytes}}},
        listener_(std::move(listener)) {
    scope_.spawn(accept_loop());
  }

 private:
  Task<> accept_loop() {
    while (true) {
      Fd client = co_await listener_->accept();
      if (sessions_.size() < kMaxSessions || co_await make_room()) {
        scope_.spawn(serve(std::move(client)));
      }
    }
  }

  // Closes a connection that is still in its handshake, so that idle ones cannot keep clients out.
  Task<bool> make_room() {
    const auto negotiating = std::ranges::find_if(sessions_, &nbd::Session::is_negotiating);
    if (negotiating == sessions_.end()) co_return false;
    negotiating->hang_up();
    while (sessions_.size() >= kMaxSessions) co_await loop_.yield();
    co_return true;
  }

  Task<> serve(Fd client) {
    const auto session = sessions_.emplace(sessions_.end(), loop_, shared_, std::move(client));
    co_await session->run();
    sessions_.erase(session);
  }

  LinuxLoop& loop_;
  nbd::Session::Shared shared_;
  std::unique_ptr<UnixListener> listener_;
  std::list<nbd::Session> sessions_;
  Scope scope_;
};

}  // namespace

Result<std::unique_ptr<NbdExport>> NbdExport::open(LinuxLoop& loop, DiskBackend backend,
                                                   VmMode& mode, nbd::BorrowedBytes& borrowed,
                                                   const std::filesystem::path& socket,
                                                   Duration write_timeout) {
  Result<std::unique_ptr<UnixListener>> listener = UnixListener::open(loop, socket);
  if (!listener) return fail(listener);
  return std::make_unique<Export>(loop, backend, mode, borrowed, socket, write_timeout,
                                  std::move(*listener));
}

}  // namespace tierswap
