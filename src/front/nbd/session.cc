#include "front/nbd/session.h"

#include "front/nbd/negotiation.h"

namespace tierswap::nbd {
namespace {

constexpr uint64_t kLeastCharge = 8 * kKiB;  // Which bounds the number of requests as well.
constexpr Duration kLongReaderPatience = 1s;

bool reads(const Piece& piece) {
  return piece.request.command == Command::read && piece.verdict == Status::ok;
}

uint64_t charge(const Piece& piece) {
  return std::max<uint64_t>(kLeastCharge, reads(piece) ? piece.request.length : piece.data.size());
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
      allowance_(loop, shared.borrowed),
      socket_(loop, std::move(socket), allowance_) {}

Session::~Session() {
  if (!negotiating_) shared_.tenancy.disk_client_left();
  if (shared_.long_reader == this) shared_.long_reader = nullptr;
}

Task<> Session::run() {
  scope_.spawn(converse());
  co_await socket_.hung_up();
}

Task<> Session::converse() {
  if (co_await negotiate()) co_await take_requests();
  co_await allowance_.wait_until_empty();
  hang_up();
}

// Nothing waits between the last look at the tenancy and this client's being counted in it.
Task<bool> Session::negotiate() {
  using Step = Negotiation::Step;
  Negotiation negotiation(shared_.disk.name(), shared_.disk.size());
  socket_.send(Negotiation::greeting());
  while (true) {
    co_await allowance_.wait_until_empty();
    if (shared_.tenancy.is_memory()) negotiation.withhold_export();
    Bytes answer;
    const Step step = negotiation.advance(socket_.input(), answer);
    if (step == Step::agreed) {
      negotiating_ = false;
      shared_.tenancy.disk_client_came();
    }
    socket_.send(std::move(answer));
    if (step == Step::agreed || step == Step::ended) co_return step == Step::agreed;
    if (step == Step::needs_input && !co_await socket_.receive()) co_return false;
  }
}

Task<> Session::take_requests() {
  RequestParser parser(shared_.disk.size());
  while (const Result<std::optional<Piece>> next = parser.next(socket_.input())) {
    if (!*next) {
      if (!co_await socket_.receive()) break;
      continue;
    }
    const Piece& piece = **next;
    if (piece.request.command == Command::disconnect) break;
    if (!allowance_.has_room(charge(piece))) co_await allowance_.wait_for_room(charge(piece));
    if (charge(piece) > Allowance::kMost) co_await become_long_reader();
    if (changes(piece.request.command) && !may_change()) break;
    scope_.spawn(serve(piece));
    if (reads(piece)) {
      loop_.expect_requests();
      shared_.disk.read_ahead(piece.request.offset, piece.request.length);
    }
  }
}

// A reply's header says whether the read worked, so even the longest is held whole. Only one
// session at a time may do that, and it is cut off if it keeps another waiting by not listening.
Task<> Session::become_long_reader() {
  while (Session* other = shared_.long_reader) {
    if (other->allowance_.held() <= Allowance::kMost) break;
    if (other->socket_.stuck_for() > kLongReaderPatience) other->hang_up();
    co_await loop_.sleep(1ms);
  }
  shared_.long_reader = this;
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

Task<> Session::serve(Piece piece) {
  const Request& request = piece.request;
  allowance_.take(charge(piece));
  if (request.command == Command::write) {
    co_await write(piece);
  } else if (piece.verdict != Status::ok || request.command == Command::flush) {
    // Whatever has been answered is durable already.
    socket_.send(reply_header(request.cookie, piece.verdict));
  } else if (request.command == Command::read) {
    co_await read(request);
  } else {
    const Result<> result = co_await shared_.disk.zero(request.offset, request.length);
    socket_.send(reply_header(request.cookie, status_of(result)));
  }
  allowance_.give_back(charge(piece));
}

Task<> Session::read(const Request& request) {
  Bytes reply = reply_header(request.cookie, Status::ok);
  reply.resize(kReplyBytes + request.length);
  ++reads_running_;
  const Result<> result =
      co_await shared_.disk.read(request.offset, std::span(reply).subspan(kReplyBytes));
  if (!result) reply = reply_header(request.cookie, status_of(result));
  // A client with many reads under way gains more from their sharing a system call.
  if (--reads_running_ == 0 && socket_.input().empty()) {
    socket_.send_at_once(std::move(reply));
  } else {
    socket_.send(std::move(reply));
  }
}

Task<> Session::write(const Piece& piece) {
  if (!arriving_) arriving_ = std::make_shared<Write>(piece.verdict);
  const std::shared_ptr<Write> whole = piece.last ? std::exchange(arriving_, nullptr) : arriving_;
  whole->all_arrived = piece.last;
  const uint64_t number = ++writes_begun_;
  const bool came_alone = allowance_.held() == charge(piece);
  if (whole->status == Status::ok && !piece.data.empty()) {
    ++whole->running;
    const Result<> result = co_await shared_.disk.write(piece.offset, piece.data);
    if (!result) whole->status = status_of(result);
    --whole->running;
  }
  if (whole->all_arrived && whole->running == 0) {
    socket_.send(reply_header(piece.request.cookie, whole->status));
    // A client that sends one write at a time is waiting for each, as a reader does.
    if (came_alone && number == writes_begun_) loop_.expect_requests();
  }
}

}  // namespace tierswap::nbd
