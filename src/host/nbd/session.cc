#include "host/nbd/session.h"

#include "host/nbd/negotiation.h"

namespace tierswap::nbd {
namespace {

// A session gives the loop to others after this much work.
constexpr uint64_t kBytesPerTurn = 512 * kKiB;
// Freeing a range takes about as long as writing this fraction of it.
constexpr uint64_t kFreeingIsFasterBy = 256;

bool reads(const Piece& piece) {
  return piece.request.command == Command::read && piece.verdict == Status::ok;
}

// A long trim holds no memory, but is charged for its time so that few run at once.
uint64_t cost_of(const Piece& piece) {
  const uint64_t bytes = piece.request.command == Command::write
                             ? piece.data.size()
                             : piece.request.length / kFreeingIsFasterBy;
  return std::clamp(bytes, kLeastCharge, kPieceBytes);
}

bool changes(Command command) {
  return command == Command::write || command == Command::trim || command == Command::write_zeroes;
}

Status status_of(const Result<>& result) {
  if (result) return Status::ok;
  const Code code = result.error().code;
  return code == Code::over_quota || code == Code::no_space ? Status::no_space : Status::io;
}

}  // namespace

Session::Session(LinuxLoop& loop, Shared& shared, Fd socket)
    : loop_(loop),
      shared_(shared),
      number_(++shared.sessions_begun),
      changes_(shared.changes),
      read_accounts_{Budget::Account(shared.reads.ready), Budget::Account(shared.reads.retried)},
      socket_(loop, std::move(socket)),
      reads_(loop, shared.disk, socket_, shared.reads, read_accounts_) {}

Session::~Session() {
  if (!negotiating_) shared_.mode.disk_clients().remove(client_);
}

Task<> Session::run() {
  scope_.spawn(converse());
  co_await socket_.hung_up();
}

Task<> Session::converse() {
  if (co_await negotiate()) co_await take_requests();
  co_await finish_requests();
  hang_up();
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

// Nothing waits between the last look at the tenancy and this client's being counted in it.
Task<bool> Session::negotiate() {
  using Step = Negotiation::Step;
  Negotiation negotiation(shared_.disk.name(), shared_.disk.size());
  socket_.send(Negotiation::greeting());
  while (true) {
    co_await socket_.all_sent();
    if (shared_.mode.is_memory()) negotiation.withhold_export();
    Bytes answer;
    const Step step = negotiation.advance(socket_.input(), answer);
    if (step == Step::agreed) {
      negotiating_ = false;
      shared_.mode.disk_clients().add(client_);
    }
    socket_.send(std::move(answer));
    if (step == Step::agreed || step == Step::ended) co_return step == Step::agreed;
    if (step == Step::needs_input && !co_await socket_.receive()) co_return false;
  }
}

Task<> Session::take_requests() {
  RequestParser parser(shared_.disk.size());
  uint64_t bytes_this_turn = 0;
  while (const Result<std::optional<Piece>> next = parser.next(socket_.input())) {
    if (!*next) {
      if (!co_await socket_.receive()) break;
      bytes_this_turn = 0;
      continue;
    }
    const Piece& piece = **next;
    const Request& request = piece.request;
    if (request.command == Command::disconnect) break;
    if (bytes_this_turn >= kBytesPerTurn) {
      co_await loop_.yield();
      bytes_this_turn = 0;
    }
    if (reads(piece)) {
      co_await reads_.add({request.cookie, request.offset, request.length});
      loop_.expect_requests();
      shared_.disk.read_ahead(request.offset, request.length);
      bytes_this_turn += std::max<uint64_t>(kLeastCharge, request.length);
    } else {
      while (!changes_.has_room(cost_of(piece))) co_await changes_.wait_for_change();
      if (changes(request.command) && !may_change()) break;
      scope_.spawn(serve(piece, Charge(changes_, cost_of(piece))));
      bytes_this_turn += cost_of(piece);
    }
  }
}

// A client that gave up on a connection may since have rewritten a page through another. If ours
// is open now, that later write has not been sent yet, and will take its place behind this one,
// which serve() gives without waiting. If the last change was ours too, nothing can have overtaken
// this one, and the system call is saved.
bool Session::may_change() {
  if (shared_.last_changer != number_ && socket_.has_hung_up()) return false;
  shared_.last_changer = number_;
  return true;
}

Task<> Session::serve(Piece piece, Charge charge) {
  const Request& request = piece.request;
  if (request.command == Command::write) {
    co_await write(piece, std::move(charge));
  } else if (piece.verdict != Status::ok || request.command == Command::flush) {
    // Whatever has been answered is durable already.
    socket_.send(reply_header(request.cookie, piece.verdict), std::move(charge));
  } else {
    const Result<> result = co_await shared_.disk.zero(request.offset, request.length);
    socket_.send(reply_header(request.cookie, status_of(result)), std::move(charge));
  }
}

Task<> Session::write(const Piece& piece, Charge charge) {
  if (!arriving_) arriving_ = std::make_shared<Write>(piece.verdict);
  const std::shared_ptr<Write> whole = piece.last ? std::exchange(arriving_, nullptr) : arriving_;
  whole->all_arrived = piece.last;
  const uint64_t number = ++writes_begun_;
  const bool came_alone = changes_.held() == charge.bytes();
  if (whole->status == Status::ok && !piece.data.empty()) {
    ++whole->running;
    const Result<> result = co_await shared_.disk.write(piece.offset, piece.data);
    if (!result) whole->status = status_of(result);
    --whole->running;
  }
  if (whole->all_arrived && whole->running == 0) {
    socket_.send(reply_header(piece.request.cookie, whole->status), std::move(charge));
    // A client that sends one write at a time is waiting for each, as a reader does.
    if (came_alone && number == writes_begun_) loop_.expect_requests();
  }
}

}  // namespace tierswap::nbd
