#include "etcd/peer_proxy.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>

#include "etcd/command_line.h"
#include "etcd/https_proxy.h"
#include "etcd/peer_dialer.h"
#include "io/linux/listen_address.h"

namespace tierswap {
namespace {

// A member whose etcd is stopped makes these two requests too. Neither brings Raft a message.
boost::asio::awaitable<bool> may_admit(RaftGate& gate, std::string caller, std::string opening) {
  co_return opening.starts_with("GET /members ") || opening.starts_with("GET /raft/stream") ||
      co_await gate.may_listen_to(std::move(caller));
}

}  // namespace

Result<pid_t> start_peer_proxy(const EtcdMemberConfig& config, const Fd& unshared, Fd starting) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child > 0) return child;

  ::close(unshared.get());
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
  const auto is_member = [](const std::string& caller, const auto&... /*opening*/) {
    return caller.starts_with("etcd/");
  };
  LinuxLoop loop;
  Result<RaftGate> gate = RaftGate::open(loop, config);
  if (!gate) {
    spdlog::error("{}", gate.error().message);
    ::_exit(1);
  }
  const auto admits = std::bind_front(may_admit, std::ref(*gate));
  const auto proxy = HttpsProxy::open(
      loop, listen_address(config.peers[config.id]), config.tls,
      {.socket = kEtcdPeerSocket, .relays = is_member, .admits = admits, .trusts = is_member});
  const Result<> listening = proxy ? dial_peers_for_etcd(loop, config, *gate) : fail(proxy);
  if (listening) {
    starting = Fd();
    loop.run();
  } else {
    spdlog::error("{}", listening.error().message);
  }
  ::_exit(1);
}

}  // namespace tierswap
