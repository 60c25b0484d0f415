#include "replay/nbd_client.h"

#include <fmt/format.h>
#include <libnbd.h>
#include <poll.h>

#include <algorithm>

namespace tierswap {
namespace {

constexpr Duration kNbdRetryDelay = 10ms;

using Kind = NbdClient::Request::Kind;

}  // namespace

NbdClient::NbdClient(std::string uri, const Contents& contents, Recorder& recorder)
    : uri_(std::move(uri)), contents_(contents), recorder_(recorder), handle_(nullptr, nbd_close) {}

Result<> NbdClient::connect() {
  handle_.reset(nbd_create());
  if (nbd_connect_uri(handle_.get(), uri_.c_str()) == 0) return {};
  return fail(Code::unreachable, fmt::format("cannot open {}: {}", uri_, nbd_get_error()));
}

bool NbdClient::is_connected() const {
  return handle_ && (nbd_aio_is_ready(handle_.get()) || nbd_aio_is_processing(handle_.get()));
}

// Without blocking: the guest runs on for as long as it does not need its disk.
void NbdClient::reconnect() {
  handle_.reset(nbd_create());
  if (nbd_aio_connect_uri(handle_.get(), uri_.c_str()) != 0) hang_up();
}

void NbdClient::hang_up() {
  handle_.reset();
  reconnect_at_ = real_now() + kNbdRetryDelay;
  for (Outstanding& request : requests_) request.cookie = 0;
}

void NbdClient::submit(Request request) {
  requests_.push_back({std::move(request)});
  if (is_connected()) send(requests_.back());
}

void NbdClient::send(Outstanding& request) {
  const uint64_t offset = request.pages.first * kPageSize;
  const uint64_t length = request.pages.count * kPageSize;
  const nbd_completion_callback none{};
  nbd_handle* handle = handle_.get();
  if (request.kind == Kind::read) {
    request.cookie = nbd_aio_pread(handle, request.bytes, length, offset, none, 0);
    return;
  }
  note(Event::Kind::sent, request);
  request.cookie = request.kind == Kind::write
                       ? nbd_aio_pwrite(handle, request.bytes, length, offset, none, 0)
                       : nbd_aio_trim(handle, length, offset, none, 0);
}

// Returns when the next one is due.
Time NbdClient::send_due(Time now) {
  Time next = kNever;
  for (Outstanding& request : requests_) {
    if (request.cookie > 0 || !is_connected()) continue;
    if (request.not_before <= now) send(request);
    if (request.cookie <= 0) next = std::min(next, std::max(request.not_before, now + 1ms));
  }
  return next;
}

void NbdClient::poll(Time until) {
  const Time now = real_now();
  if (!handle_ && now >= reconnect_at_) reconnect();
  until = std::min(until, send_due(now));
  if (handle_ && (nbd_aio_is_dead(handle_.get()) || nbd_aio_is_closed(handle_.get()))) hang_up();
  await_socket(handle_ ? until : std::min(until, reconnect_at_));
  take_replies();
}

void NbdClient::await_socket(Time until) {
  pollfd socket{.fd = -1};
  if (handle_) {
    const unsigned direction = nbd_aio_get_direction(handle_.get());
    socket.fd = nbd_aio_get_fd(handle_.get());
    if ((direction & LIBNBD_AIO_DIRECTION_READ) != 0) socket.events |= POLLIN;
    if ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0) socket.events |= POLLOUT;
  }
  const Duration longest = std::clamp<Duration>(until - real_now(), 0s, 999ms);
  const timespec timeout{.tv_nsec = longest.count()};
  if (ppoll(&socket, 1, &timeout, nullptr) <= 0) return;

  const bool reads = (socket.events & POLLIN) != 0 && (socket.revents & ~POLLOUT) != 0;
  if ((reads ? nbd_aio_notify_read : nbd_aio_notify_write)(handle_.get()) != 0) hang_up();
}

// On a broken connection requests fail too, but those are no answers.
void NbdClient::take_replies() {
  while (is_connected() && !requests_.empty()) {
    const int64_t cookie = nbd_aio_peek_command_completed(handle_.get());
    if (cookie <= 0) return;
    const bool ok = nbd_aio_command_completed(handle_.get(), cookie) == 1;
    if (!ok && nbd_get_errno() == ESHUTDOWN) return hang_up();
    finish(std::ranges::find(requests_, cookie, &Outstanding::cookie), ok);
  }
}

void NbdClient::finish(std::list<Outstanding>::iterator request, bool ok) {
  if (request->kind == Kind::read) {
    note(ok ? Event::Kind::returned : Event::Kind::failed, *request);
  } else if (ok) {
    note(Event::Kind::acknowledged, *request);
  } else {
    note(Event::Kind::refused, *request);
    recorder_.count_refusal();
    request->cookie = 0;
    request->not_before = real_now() + kNbdRetryDelay;
    return;
  }
  const auto done = std::move(request->done);
  requests_.erase(request);
  done(ok);
}

void NbdClient::note(Event::Kind kind, const Request& request) {
  if (!recorder_.keeps_events()) return;
  const bool trims = request.kind == Kind::trim;
  recorder_.note(kind, request.pages,
                 trims ? kZeros : contents_.identify(request.pages.first, request.bytes));
}

}  // namespace tierswap
