// The part of a Server that runs on one thread, and serves the connections of that thread. That may
// be the server's own. The server's loop makes it and calls run(); all else happens on the thread,
// which also destroys it, while the server's loop waits.
#pragma once

#include "io/remote_scope.h"
#include "io/signal.h"
#include "rpc/server.h"

namespace tierswap {

class Server::Thread {
 public:
  Thread(Server& server, Loop& loop);

  void run(Callback callback);  // On the thread, in order.

  void add(uint64_t session_id, Caller& caller, Connection& connection);
  void remove(uint64_t session_id) { sessions_.erase(session_id); }

 private:
  // Reads of records that have arrived together.
  struct Bunch {
    explicit Bunch(Loop& loop) : began(loop.now()), answered(loop) {}

    Time began;
    Signal answered;
    size_t reads = 0;
    size_t open = 0;
    std::vector<Bytes> replies;  // That wait for the rest.
  };
  struct Session {
    Caller& caller;
    Connection& connection;
    bool heard = true;               // Since the last sweep.
    uint64_t last_arrived = 0;       // The highest id of a whole request.
    std::shared_ptr<Bunch> bunch{};  // The latest.
  };

  bool is_servers_own() const { return &loop_ == &server_.loop_; }
  template <class T>
  Task<T> on_servers_loop(Task<T> task);
  Task<pb::Reply> handle_on_servers_loop(Task<pb::Reply> handler);
  Task<> probe_servers_loop();

  void acknowledge_progress(uint64_t session_id);
  void receive(uint64_t session_id, Bytes message, SharedBytes segment);
  Task<> answer_ping(uint64_t session_id, uint64_t id);
  Task<> serve(uint64_t session_id, pb::Request request, SharedBytes segment, uint64_t bytes);
  std::shared_ptr<Bunch> join_bunch(Session& session);
  Bytes encode(uint64_t id, pb::Reply reply) const;
  void send(uint64_t session_id, uint64_t id, pb::Reply reply);
  Task<> send_with(Bunch& bunch, uint64_t session_id, Bytes reply);
  void close(uint64_t session_id);
  Task<> sweep_loop();

  Server& server_;
  Loop& loop_;
  std::map<uint64_t, Session> sessions_;
  ThreadHandler handler_;

  // A probe brings the server's is_passing_on() to this thread, and shows that its loop still runs.
  Time next_probe_;
  Time probing_since_ = kNever;
  Time passing_on_until_ = Time::min();
  uint64_t calls_on_servers_loop_ = 0;

  RemoteScope servers_loop_;
  Scope scope_;
};

}  // namespace tierswap
