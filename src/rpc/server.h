// The server end of the connections between nodes. It runs a handler for each request,
// concurrently, and answers pings itself. A connection's handlers start in the order of arrival,
// and run to their end even if the caller has disconnected. It belongs to its loop.
//
// Where the network gives a connection a thread of its own, that thread parses the requests,
// answers the pings and encodes the replies. It can run a part of each handler too, or all of it.
//
// What one caller can tie up is bounded, over all its connections. A request beyond that bound is
// not started, and is answered with `unreachable`.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "base/task.h"
#include "format/messages.pb.h"
#include "io/loop.h"
#include "io/network.h"

namespace tierswap {

// A reply with this id says only that part of a request has arrived.
inline constexpr uint64_t kProgressReplyId = UINT64_MAX;

pb::Reply error_reply(const Error& error);

class Server {
 public:
  // `caller` is the name in the caller's certificate.
  using Handler = std::function<Task<pb::Reply>(std::string caller, pb::Request request)>;
  // If `segment` is not empty, it is the data of a carried put, and the request lacks that.
  using ThreadHandler =
      std::function<Task<pb::Reply>(std::string caller, pb::Request request, SharedBytes segment)>;
  // Runs a task on the server's loop, for a handler on another thread. They start in order.
  using OnLoop = std::function<Task<pb::Reply>(Task<pb::Reply>)>;
  // Called on each thread that has connections, with that thread's loop. The handler runs there,
  // and is destroyed there before the server's destructor returns.
  using MakeHandler = std::function<ThreadHandler(Loop& thread, OnLoop on_loop)>;

  Server(Loop& loop, Network& network, Handler handler);  // Which runs on the loop.
  Server(Loop& loop, Network& network, MakeHandler make_handler);
  ~Server();

  Result<> listen(const std::string& address);

  // While this holds, every reply says so, and patient callers go on waiting for their other calls.
  std::function<bool()> is_passing_on = [] { return false; };

 private:
  class Thread;

  struct Accepted {
    std::unique_ptr<Connection> connection;
    Thread* thread = nullptr;
  };

  // Never erased: there is only one for each certificate.
  struct Caller {
    std::map<uint64_t, Accepted> connections;  // Oldest first. Only the loop uses these.
    std::atomic<uint64_t> requests = 0;
    std::atomic<uint64_t> request_bytes = 0;
  };

  void accept(std::unique_ptr<Connection> connection);
  static void close(Caller& caller, uint64_t session_id);

  Loop& loop_;
  Network& network_;
  const MakeHandler make_handler_;
  std::map<std::string, Caller> callers_;
  std::map<Loop*, std::unique_ptr<Thread>> threads_;
  uint64_t last_session_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tierswap
