// The client end of a connection to one node. It connects by itself, pings when the connection is
// quiet, and reconnects with jitter. It never sends a request twice. It belongs to its loop.
//
// A waiter or `on_change` may destroy the peer, because each runs as the last step of a loop
// callback.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "base/task.h"
#include "format/messages.pb.h"
#include "io/adaptive_timeout.h"
#include "io/loop.h"
#include "io/network.h"
#include "io/retry.h"
#include "io/signal.h"

namespace tierswap {

// A reply's error, if it carries one.
Result<> outcome(const pb::Reply& reply);

class Peer {
 public:
  // `name` is what the node's certificate must say. `on_change` is called from the loop whenever
  // responsive() or connections() has changed.
  Peer(Loop& loop, Network& network, std::string name, std::string address,
       std::function<void()> on_change = {}, Traffic traffic = Traffic::urgent);
  ~Peer();

  // Sends at once, or as soon as the next attempt to connect succeeds. No answer in time, a failed
  // attempt or a broken connection gives a reply with the code `unreachable`.
  Future<pb::Reply> call(pb::Request request, Duration timeout);
  // The same, but its time runs only once the request has arrived. It also waits while a long reply
  // is arriving, and while the node says that it is passing a request on over a slow link.
  Future<pb::Reply> call_patiently(pb::Request request, Duration timeout);
  Time last_progress() const { return last_progress_; }  // Of a long message, either way.
  bool is_making_progress() const;
  // Whether a slow link has held up a call that is still open.
  bool has_slow_call() const { return slow_calls_ > 0; }

  // Ends the open calls now, as if their time had run out.
  void abandon_calls() { fail_calls("does not answer"); }

  // Connected, and not overdue with a ping or an answer. A paused node fails this within 0.3 s of a
  // call, or within 0.9 s if it has recently been slow. Any thread may ask.
  bool responsive() const { return responsive_; }

  // Counts the connections made. When it changes, the node may have restarted.
  uint64_t connections() const { return connections_; }

  const std::string& address() const { return address_; }
  std::optional<std::chrono::sys_seconds> certificate_expiry() const {
    return connection_ ? connection_->peer_expiry() : std::nullopt;
  }
  std::optional<uint32_t> protocol() const {
    return connection_ ? std::optional(connection_->protocol()) : std::nullopt;
  }

 private:
  struct Call {
    Promise<pb::Reply> answered;
    TimerId timeout;
    pb::Request unsent;
    Time began;
    Duration patience{};  // After it was last seen on its way. Zero unless it is patient.
    Time on_its_way_at = Time::min();
    bool is_slow = false;
  };

  void send_ping();
  void send(Call& call);
  Task<> connection_loop();
  Task<> monitor_connection();
  Task<> connect();
  void adopt(std::unique_ptr<Connection> connection);
  void receive(const Bytes& message);
  void time_out(uint64_t id);
  void note_request_progress(uint64_t last_arrived);
  void note_reply_progress();
  void note_replies_held_up();
  void note_if_slow(Call& call);
  void note_life();
  void disconnect(const std::string& why);
  void answer(uint64_t id, pb::Reply reply);
  void fail_calls(const std::string& why);
  void announce_change();

  pb::Reply no_answer(const std::string& why) const;

  Loop& loop_;
  Network& network_;
  const std::string name_;
  const std::string address_;
  const Traffic traffic_;
  const std::function<void()> on_change_;

  std::unique_ptr<Connection> connection_;
  uint64_t connections_ = 0;
  std::map<uint64_t, Call> calls_;
  uint64_t last_id_ = 0;

  Time quiet_since_;         // The last message received, or the first call after idling.
  Time pinged_at_ = kNever;  // Only while nothing has been heard since.
  Time last_sent_;
  Time last_progress_ = Time::min();
  Time replies_held_up_at_ = Time::min();     // By a slow link, here or beyond the node.
  Time silence_excused_until_ = Time::min();  // By a request that crawls.
  size_t slow_calls_ = 0;
  std::atomic<bool> responsive_ = false;
  bool monitor_is_idle_ = false;  // monitor_connection() sleeps, and must be woken for a call.
  Retry reconnect_;
  // Taking an overloaded node for a dead one makes its callers send their work again, to others
  // that are just as busy.
  AdaptiveTimeout ping_timeout_;
  std::optional<TimerId> announcement_;
  Signal wake_;
  Scope scope_;
};

}  // namespace tierswap
