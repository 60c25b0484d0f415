#include "rpc/peer.h"

#include <algorithm>

#include "base/rare_path.h"
#include "rpc/parsing.h"
#include "rpc/request_codec.h"
#include "rpc/server.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

Bytes ping_message() {
  pb::Request request;
  request.mutable_ping();
  return request.SerializeAsString();
}

// The switch has no default, so the compiler asks for each new code.
bool is_known_code(uint32_t number) {
  if (number > UINT8_MAX) return false;
  switch (static_cast<Code>(number)) {
    case Code::invalid:
    case Code::not_found:
    case Code::conflict:
    case Code::over_quota:
    case Code::no_space:
    case Code::unreachable:
    case Code::fenced:
    case Code::corrupt:
    case Code::lost:
    case Code::io:
    case Code::cancelled:
    case Code::retired:
      return true;
  }
  return false;
}

}  // namespace

// An error code of a later build becomes `unreachable`, which leaves the outcome open.
Result<> outcome(const pb::Reply& reply) {
  if (reply.error_code() == 0) return {};
  if (!is_known_code(reply.error_code())) return fail(Code::unreachable, reply.error_message());
  return fail(static_cast<Code>(reply.error_code()), reply.error_message());
}

Peer::Peer(Loop& loop, Network& network, std::string name, std::string address,
           std::function<void()> on_change, Traffic traffic)
    : loop_(loop),
      network_(network),
      name_(std::move(name)),
      address_(std::move(address)),
      traffic_(traffic),
      on_change_(std::move(on_change)),
      reconnect_(loop, tuning::kReconnectRetry),
      ping_timeout_(tuning::kMinPingTimeout, tuning::kMaxPingTimeout),
      wake_(loop) {
  scope_.spawn(connection_loop());
}

Peer::~Peer() {
  if (announcement_) loop_.cancel(*announcement_);
  fail_calls("is no longer called");
}

Future<pb::Reply> Peer::call(pb::Request request, Duration timeout) {
  const Promise<pb::Reply> answered;
  if (calls_.size() >= tuning::kMaxOpenCallsPerPeer) {
    loop_.post([answered, reply = no_answer("has too many calls open")] { answered.set(reply); });
    return answered.future();
  }
  if (calls_.empty()) quiet_since_ = loop_.now();
  if (std::exchange(monitor_is_idle_, false)) wake_.notify();

  const uint64_t id = ++last_id_;
  request.set_id(id);
  const auto give_up = [this, id] { time_out(id); };
  Call call{answered, loop_.at(loop_.now() + timeout, give_up), std::move(request), loop_.now()};
  if (connection_) send(call);
  calls_.emplace(id, std::move(call));
  return answered.future();
}

Future<pb::Reply> Peer::call_patiently(pb::Request request, Duration timeout) {
  const uint64_t id = last_id_ + 1;
  Future<pb::Reply> reply = call(std::move(request), timeout);
  if (const auto made = calls_.find(id); made != calls_.end())
    made->second.patience = std::max(timeout, tuning::kMaxPingTimeout);
  return reply;
}

bool Peer::is_making_progress() const {
  return loop_.now() < last_progress_ + tuning::kMaxPingTimeout;
}

void Peer::time_out(uint64_t id) {
  Call& call = calls_.at(id);
  const Time stalled_at = std::min(
      std::max(call.on_its_way_at + call.patience, replies_held_up_at_ + tuning::kMaxPingTimeout),
      call.began + tuning::kLongestPatientCall);
  if (call.patience > 0s && loop_.now() < stalled_at) {
    call.timeout = loop_.at(stalled_at, [this, id] { time_out(id); });
  } else {
    answer(id, no_answer("did not answer in time"));
  }
}

void Peer::send_ping() {
  last_sent_ = loop_.now();
  connection_->send(ping_message());
}

void Peer::send(Call& call) {
  last_sent_ = loop_.now();
  connection_->encode_and_send(
      [request = std::move(call.unsent)]() mutable { return encode_request(std::move(request)); });
}

// After a partition, TCP may wait many seconds before it tries again, so a new connection is
// tried when the old one is silent. The old one is closed only once the new one is established,
// which needs a running node. A node that is merely slow answers the ping first, and so keeps its
// connection and the calls on it.
Task<> Peer::connection_loop() {
  for (;;) {
    co_await connect();
    co_await monitor_connection();
    co_await reconnect_.wait();
  }
}

// Returns when the connection is closed, or has been silent for long enough to try a new one.
Task<> Peer::monitor_connection() {
  while (connection_) {
    const Time now = loop_.now();
    if (pinged_at_ == kNever) {
      const Time due =
          quiet_since_ + (calls_.empty() ? tuning::kIdlePingInterval : tuning::kBusyPingInterval);
      if (now >= due) {
        pinged_at_ = now;
        send_ping();
        continue;
      }
      monitor_is_idle_ = calls_.empty();
      co_await wake_.wait(due);
      monitor_is_idle_ = false;
    } else if (now < pinged_at_ + ping_timeout_.get()) {
      co_await wake_.wait(pinged_at_ + ping_timeout_.get());
    } else if (now < silence_excused_until_) {
      co_await wake_.wait(std::min(silence_excused_until_, now + tuning::kMaxPingTimeout));
    } else {
      if (responsive_.exchange(false)) announce_change();
      if (now >= pinged_at_ + tuning::kSilenceBeforeReconnect) co_return;
      co_await wake_.wait(pinged_at_ + tuning::kSilenceBeforeReconnect);
    }
  }
}

Task<> Peer::connect() {
  if (responsive()) co_return;
  auto connected = co_await network_.connect(address_, traffic_);
  if (responsive()) co_return;
  if (connected && (*connected)->peer() != name_) {
    connected = fail(Code::invalid, "the certificate there names " + (*connected)->peer());
  }
  if (connected) {
    adopt(std::move(*connected));
  } else if (!connection_) {
    fail_calls("cannot be reached: " + connected.error().message);
  }
}

void Peer::adopt(std::unique_ptr<Connection> connection) {
  if (connection_) {
    rare_path<"rpc: silent connection replaced">();
    disconnect("fell silent");
  }
  connection_ = std::move(connection);
  ++connections_;
  quiet_since_ = last_sent_ = loop_.now();
  pinged_at_ = kNever;
  silence_excused_until_ = Time::min();
  responsive_ = true;
  connection_->start({.on_message = [this](const Bytes& message) { receive(message); },
                      .on_close = [this] { disconnect("closed the connection"); },
                      .on_progress = [this] { note_reply_progress(); },
                      .on_refusal =
                          [this] {
                            disconnect(
                                "finds our certificate expired or not yet valid; check its clock");
                          }});
  for (auto& [id, call] : calls_) send(call);
  announce_change();
}

void Peer::receive(const Bytes& message) {
  pb::Reply reply;
  if (!parse_bounded(message, reply)) return disconnect("sent something that is not a reply");
  if (reply.id() == kProgressReplyId) return note_request_progress(reply.last_arrived());
  if (reply.is_passing_on()) note_replies_held_up();
  note_life();
  const uint64_t id = reply.id();
  answer(id, std::move(reply));
}

// Requests are sent in the order of their ids.
void Peer::note_request_progress(uint64_t last_arrived) {
  last_progress_ = loop_.now();
  for (auto it = calls_.upper_bound(last_arrived); it != calls_.end(); ++it) {
    it->second.on_its_way_at = last_progress_;
    note_if_slow(it->second);
    const Duration on_its_way = last_progress_ - it->second.began;
    if (on_its_way > tuning::kSlowCallTime)
      silence_excused_until_ =
          std::max(silence_excused_until_,
                   last_progress_ + std::min(2 * on_its_way, tuning::kMaxSilenceOfASlowLink));
  }
  note_life();
}

// While a reply crawls, the connection is never quiet here. But the node hears nothing on it, and
// would close it as abandoned.
void Peer::note_reply_progress() {
  last_progress_ = loop_.now();
  if (last_progress_ > last_sent_ + tuning::kKeepAliveInterval) send_ping();
  note_replies_held_up();
  note_life();
}

void Peer::note_replies_held_up() {
  replies_held_up_at_ = loop_.now();
  if (!calls_.empty()) note_if_slow(calls_.begin()->second);
}

void Peer::note_if_slow(Call& call) {
  if (loop_.now() > call.began + tuning::kSlowCallTime && !std::exchange(call.is_slow, true))
    ++slow_calls_;
}

void Peer::note_life() {
  if (pinged_at_ != kNever) ping_timeout_.note_answer(loop_.now() - pinged_at_);
  quiet_since_ = loop_.now();
  pinged_at_ = kNever;
  reconnect_.reset();
  if (!responsive_.exchange(true)) {
    wake_.notify();
    announce_change();
  }
}

void Peer::disconnect(const std::string& why) {
  connection_.reset();
  responsive_ = false;
  fail_calls(why);
  wake_.notify();
  announce_change();
}

void Peer::answer(uint64_t id, pb::Reply reply) {
  const auto call = calls_.extract(id);
  if (call.empty()) return;
  if (call.mapped().is_slow) --slow_calls_;
  loop_.cancel(call.mapped().timeout);
  call.mapped().answered.set(std::move(reply));
}

void Peer::fail_calls(const std::string& why) {
  slow_calls_ = 0;
  for (const auto& [id, call] : std::exchange(calls_, {})) {
    loop_.cancel(call.timeout);
    loop_.post([answered = call.answered, reply = no_answer(why)] { answered.set(reply); });
  }
}

void Peer::announce_change() {
  if (!on_change_ || announcement_) return;
  announcement_ = loop_.at(loop_.now(), [this, on_change = on_change_] {
    announcement_.reset();
    on_change();
  });
}

pb::Reply Peer::no_answer(const std::string& why) const {
  return error_reply({Code::unreachable, name_ + " at " + address_ + " " + why});
}

}  // namespace tierswap
