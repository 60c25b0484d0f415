// The answering end: runs a handler for each request, side by side, and answers pings itself.
// Handlers start in the order of arrival and run to their end even if the caller has gone.
#pragma once

#include <functional>

#include "base/task.h"
#include "format/messages.pb.h"
#include "io/loop.h"
#include "io/network.h"

namespace tierswap {

pb::Reply error_reply(const Error& error);

class Server {
 public:
  // `caller` is the name in the caller's certificate.
  using Handler = std::function<Task<pb::Reply>(std::string caller, pb::Request request)>;

  Server(Loop& loop, Network& network, Handler handler);
  ~Server();

  Result<> listen(const std::string& address);
};

}  // namespace tierswap
