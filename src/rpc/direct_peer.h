// Lets threads other than the loop make short calls to one node, without waking the loop. It keeps
// a few connections, and lends one to each call. Such a call is only a shortcut: it gives up after
// a moment, or does not start at all, and the caller then goes through the loop's Peer.
//
// Any thread may call start(). The rest is for the loop. A call may outlive the DirectPeer.
#pragma once

#include <mutex>
#include <vector>

#include "base/task.h"
#include "format/messages.pb.h"
#include "io/loop.h"
#include "io/network.h"

namespace tierswap {

class DirectPeer {
 public:
  using OnReply = std::move_only_function<void(std::optional<pb::Reply>)>;
  // Waits for the reply, as BlockingConnection::receive() does. Call it once.
  using Wait = std::move_only_function<void(OnReply)>;

  // `name` is what the node's certificate must say.
  DirectPeer(Loop& loop, Network& network, std::string name, std::string address)
      : loop_(loop), network_(network), name_(std::move(name)), address_(std::move(address)) {}

  // Sends the request, or returns null if no connection is free or the node has lately been slow.
  Wait start(pb::Request request);

  // Opens one more connection, if a call has found none free.
  void grow();
  // Closes every connection. Those in use are closed when their calls end.
  void reset();

 private:
  struct Line {
    std::unique_ptr<BlockingConnection> connection;
    uint32_t late_replies = 0;  // Still to come, for calls that gave up.
  };
  struct Shared {
    std::mutex mutex;
    std::vector<Line> free;
    size_t in_use = 0;
    uint64_t resets = 0;
    uint64_t last_id = 0;
    bool is_short = false;
    uint32_t calls_to_skip = 0;
    uint32_t skipped_last_time = 0;
  };
  class Call;

  Task<> connect();

  Loop& loop_;
  Network& network_;
  const std::string name_;
  const std::string address_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  Scope connecting_;
};

}  // namespace tierswap
