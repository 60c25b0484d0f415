#include "host/nbd/session.h"

#include "io/linux/cores.h"
#include "io/linux/tuning.h"

namespace tierswap::nbd {
namespace {

std::atomic<uint32_t> sessions_in_process = 0;

// Polling saves the next request a wake-up. But the sessions share the cores that can be spared for
// it, so the more there are, the sooner each thread goes to sleep.
Duration poll_time() {
  static const uint32_t cores = allowed_cores() / tuning::kNbdCoresPerPollingThread;
  return tuning::kBusyPollPerRequest * cores / std::max<uint32_t>(cores, sessions_in_process);
}

bool is_valid_read(const Chunk& chunk) {
  return chunk.request.command == Command::read && chunk.validity == Status::ok;
}

// A long trim holds no memory, but is charged for its time so that few run at once.
uint64_t cost_of(const Chunk& chunk) {
  const uint64_t bytes = chunk.request.command == Command::write
                             ? chunk.data.size()
                             : chunk.request.length / tuning::kNbdTrimCostDivisor;
  return std::clamp(bytes, tuning::kNbdMinChargeBytes, tuning::kNbdChunkBytes);
}

bool is_change(Command command) {
  return command == Command::write || command == Command::trim || command == Command::write_zeroes;
}

Status status_of(const Result<>& result) {
  if (result) return Status::ok;
  const Code code = result.error().code;
  return code == Code::over_quota || code == Code::no_space ? Status::no_space : Status::io;
}

}  // namespace

Session::Session(LinuxLoop& loop, Shared& shared, int socket, ByteView unused, bool is_hypervisor)
    : loop_(loop),
      shared_(shared),
      number_(++shared.sessions_begun),
      is_hypervisor_(is_hypervisor),
      changes_(shared.changes),
      read_accounts_{Budget::Account(shared.reads.ready), Budget::Account(shared.reads.retried)},
      socket_(loop, socket, unused),
      reads_(loop, shared.disk, socket_, shared.reads, read_accounts_,
             [this](uint64_t offset) { note_failure(offset); }) {
  ++sessions_in_process;
  shared_.sessions.push_back(this);
}

Session::~Session() {
  --sessions_in_process;
  std::erase(shared_.sessions, this);
  shared_.session_ended.notify();
}

Task<> Session::run() {
  scope_.spawn(serve_connection());
  co_await socket_.hung_up();
}

Task<> Session::serve_connection() {
  co_await request_loop();
  co_await finish_requests();
  socket_.hang_up();
}

// Every request is either parked, or charged until its reply has been sent.
Task<> Session::finish_requests() {
  while (changes_.held() > 0) co_await changes_.wait_for_change();
  auto& [ready, retried] = read_accounts_;
  while (ready.held() + retried.held() > 0 || reads_.has_parked_reads()) {
    co_await ready.wait_for_change();
  }
  co_await socket_.all_sent();
}

Task<> Session::request_loop() {
  RequestParser parser(shared_.disk.size());
  uint64_t bytes_this_turn = 0;
  while (const Result<std::optional<Chunk>> next = parser.next(socket_.input())) {
    if (!*next) {
      if (!co_await socket_.receive()) break;
      bytes_this_turn = 0;
      continue;
    }
    Chunk chunk = **next;
    const Request& request = chunk.request;
    if (is_valid_read(chunk) && shared_.copy.is_incomplete()) chunk.validity = Status::io;
    if (request.command == Command::disconnect) break;
    // QEMU flushes its disks as it pauses.
    if (is_hypervisor_ && request.command != Command::flush)
      shared_.pause.on_request(request.offset, request.length);
    if (bytes_this_turn >= tuning::kNbdBytesPerTurn) {
      co_await loop_.yield();
      bytes_this_turn = 0;
    }
    if (is_valid_read(chunk)) {
      while (!may_read(request)) co_await shared_.session_ended.wait();
      co_await reads_.add({request.cookie, request.offset, request.length});
      loop_.expect_requests_for(poll_time());
      shared_.disk.read_ahead(request.offset, request.length);
      bytes_this_turn += std::max<uint64_t>(tuning::kNbdMinChargeBytes, request.length);
    } else {
      while (!changes_.has_room(cost_of(chunk))) co_await changes_.wait_for_change();
      if (is_change(request.command) && !may_change()) break;
      scope_.spawn(serve(chunk, Charge(changes_, cost_of(chunk))));
      bytes_this_turn += cost_of(chunk);
    }
  }
}

// Refuses changes that were left in the socket of a closed connection, because the client may since
// have rewritten the same page through a new one. If this connection is still open, no such write
// has been sent yet, and it will queue behind this change, which serve() queues without waiting.
// If the export's last change also came from this session, nothing can have overtaken this one, and
// the system call is skipped.
bool Session::may_change() {
  if (shared_.last_changed_by != number_ && socket_.has_hung_up()) return false;
  shared_.last_changed_by = number_;
  return true;
}

// A change whose client hung up before this read must not appear after it. One that is under way is
// cancelled when its session ends, and may_change() refuses one that is still in its socket.
bool Session::may_read(const Request& read) {
  if (shared_.last_changed_by != number_) shared_.last_changed_by = 0;
  if (!shared_.disk.is_changing(read.offset, read.length)) return true;
  return std::ranges::none_of(shared_.sessions, [this](const Session* other) {
    return other != this && other->socket_.has_hung_up();
  });
}

// QEMU answers a refusal by pausing its guest, and never resumes it. But a refusal is what ends a
// migration to a host that has no room.
OnTimeout Session::on_timeout() const {
  return has_running_guest() ? OnTimeout::try_again : OnTimeout::refuse;
}

void Session::note_failure(uint64_t offset) {
  if (has_running_guest()) shared_.pause.on_failure(offset);
}

void Session::answer(const Request& request, Status status, Charge charge) {
  if (status != Status::ok) {
    note_failure(request.offset);
    if (is_change(request.command)) shared_.copy.note_refusal(request.offset, request.length);
  }
  socket_.send(reply_header(request.cookie, status), std::move(charge));
}

Task<> Session::serve(Chunk chunk, Charge charge) {
  const Request& request = chunk.request;
  if (request.command == Command::write) {
    co_await write(chunk, std::move(charge));
  } else if (chunk.validity != Status::ok || request.command == Command::flush) {
    // Whatever has been answered is durable already.
    answer(request, chunk.validity, std::move(charge));
  } else {
    Result<> result = co_await shared_.disk.zero(request.offset, request.length, on_timeout());
    if (result) result = shared_.copy.record(request.offset, request.length);
    if (result && (request.flags & kNoHole) != 0 && !std::exchange(has_asked_for_room_, true))
      co_await shared_.disk.warn_of_unreserved_zeros();
    answer(request, status_of(result), std::move(charge));
  }
}

Task<> Session::write(const Chunk& chunk, Charge charge) {
  if (!arriving_) arriving_ = std::make_shared<Write>(chunk.validity);
  const std::shared_ptr<Write> whole = chunk.last ? std::exchange(arriving_, nullptr) : arriving_;
  whole->all_arrived = chunk.last;
  const uint64_t number = ++writes_begun_;
  const bool came_alone = changes_.held() == charge.bytes();
  if (whole->status == Status::ok && !chunk.data.empty()) {
    ++whole->running;
    Result<> result = co_await shared_.disk.write(chunk.offset, chunk.data, on_timeout());
    if (result) result = shared_.copy.record(chunk.offset, chunk.data.size());
    if (!result) whole->status = status_of(result);
    --whole->running;
  }
  if (whole->all_arrived && whole->running == 0) {
    answer(chunk.request, whole->status, std::move(charge));
    // A client that sends one write at a time waits for each, so poll for its next request.
    if (came_alone && number == writes_begun_) loop_.expect_requests_for(poll_time());
  }
}

}  // namespace tierswap::nbd
