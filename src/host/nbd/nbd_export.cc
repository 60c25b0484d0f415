#include "host/nbd/nbd_export.h"

#include "host/nbd/session.h"
#include "io/linux/unix_listener.h"

namespace tierswap {
namespace {

constexpr uint64_t kOwnChangeBytes = 256 * kKiB;
constexpr uint64_t kOwnReadBytes = 512 * kKiB;
constexpr uint64_t kRetriedReadBytes = 128 * kKiB;
constexpr uint64_t kMostBytesWithLoan = 4 * kMiB;

// Each session has its input, and a piece in each of the three budgets.
constexpr uint64_t kSessionBytes = nbd::ClientSocket::kInputBytes + 3 * nbd::kPieceBytes;
static_assert(NbdExport::kMostSessions * kSessionBytes + kOwnChangeBytes + kOwnReadBytes +
                  kRetriedReadBytes + nbd::ReadQueue::kMostParked * sizeof(nbd::ReadQueue::Read) <=
              NbdExport::kMostBytes);

class Export final : public NbdExport {
 public:
  Export(LinuxLoop& loop, DiskBackend backend, VmMode& mode, nbd::Borrowed& borrowed, Duration hold,
         std::unique_ptr<UnixListener> listener)
      : loop_(loop),
        shared_{.disk{loop, backend, hold},
                .mode = mode,
                .changes{loop, borrowed, kOwnChangeBytes, kMostBytesWithLoan},
                .reads{.ready{loop, borrowed, kOwnReadBytes, kMostBytesWithLoan},
                       .retried{loop, borrowed, kRetriedReadBytes, kRetriedReadBytes}}},
        listener_(std::move(listener)) {
    scope_.spawn(accept_all());
  }

 private:
  Task<> accept_all() {
    while (true) {
      Fd client = co_await listener_->accept();
      if (sessions_.size() < kMostSessions || co_await make_room()) {
        scope_.spawn(serve(std::move(client)));
      }
    }
  }

  // Callers that never finish their handshake cannot keep others out.
  Task<bool> make_room() {
    const auto idler = std::ranges::find_if(sessions_, &nbd::Session::is_negotiating);
    if (idler == sessions_.end()) co_return false;
    idler->hang_up();
    while (sessions_.size() >= kMostSessions) co_await loop_.yield();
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
                                                   VmMode& mode, nbd::Borrowed& borrowed,
                                                   const std::filesystem::path& socket,
                                                   Duration hold) {
  Result<std::unique_ptr<UnixListener>> listener = UnixListener::open(loop, socket);
  if (!listener) return fail(listener);
  return std::make_unique<Export>(loop, backend, mode, borrowed, hold, std::move(*listener));
}

}  // namespace tierswap
