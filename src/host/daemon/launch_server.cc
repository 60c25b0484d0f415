#include "host/daemon/launch_server.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include "base/deferred.h"
#include "host/daemon/tuning.h"

namespace tierswap {

LaunchServer::LaunchServer(LinuxLoop& loop, HostControl& control,
                           std::unique_ptr<UnixListener> listener)
    : loop_(loop), control_(control), listener_(std::move(listener)) {
  for (int i = 0; i < tuning::kConcurrentLaunches; ++i) tasks_.spawn(serve_clients());
}

Task<> LaunchServer::serve_clients() {
  for (;;) {
    const Fd socket = co_await listener_->accept();
    const Result<launch::Request> request = co_await receive(socket);
    launch::send_answer(socket, request ? co_await answer(*request) : fail(request));
  }
}

Task<Result<launch::Request>> LaunchServer::receive(const Fd& socket) {
  Watch watch(loop_, socket.get());
  const TimerId timeout = loop_.at(loop_.now() + tuning::kLaunchRequestTimeout,
                                   [&socket] { ::shutdown(socket.get(), SHUT_RDWR); });
  const Deferred cancel_timeout([&] { loop_.cancel(timeout); });
  co_await watch.readable();
  co_return launch::receive_request(socket);
}

Task<Result<launch::Vm>> LaunchServer::answer(launch::Request request) {
  const pb::HostStatus now = co_await control_.status();
  Result<launch::Vm> missing = fail(
      Code::not_found, fmt::format("this machine's host has no VM named {}; add it with `tierswap "
                                   "vm add`, with its RAM as --size",
                                   request.name));
  for (const pb::ShardStatus& shard : now.shards()) {
    if (!shard.serving()) {
      missing = fail(Code::unreachable, "it is waiting for " + shard.waiting_for());
      continue;
    }
    for (const pb::VmStatus& vm : shard.vms()) {
      if (vm.spec().name() != request.name) continue;
      co_return launch::Vm{vm.sockets().memory(), vm.spec().size_bytes()};
    }
  }
  co_return missing;
}

}  // namespace tierswap
