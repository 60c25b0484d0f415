// Keeps two things from Raft that it would take on trust. The peer proxy owns the gate, and only
// the thread of its loop may call it. etcd retries whatever is refused.
//
// A member of a former history (new_history.h) has the same ids as the new one. It would
// acknowledge each new entry below its old commit index without storing it. So a member takes
// messages on a connection only once the sender has said, since that was opened, what its term is.
//
// A leader sends its database to a member that lags far behind, whose log cannot check it.
#pragma once

#include <boost/asio/awaitable.hpp>

#include "etcd/peer.h"

namespace tierswap {

class RaftGate {
 public:
  static Result<RaftGate> open(LinuxLoop& loop, const EtcdMemberConfig& config);

  // `member` is a name such as "etcd/1". If that one has begun anew without this member, the
  // process ends, and etcd with it. Its next start catches up.
  boost::asio::awaitable<bool> may_listen_to(std::string member);

  // A check that has passed counts for as long again as it took.
  boost::asio::awaitable<bool> may_send_database();

 private:
  RaftGate(Loop& loop, std::filesystem::path member, EtcdPeer self, std::vector<EtcdPeer> peers)
      : loop_(loop), member_(std::move(member)), self_(std::move(self)), peers_(std::move(peers)) {}

  Task<bool> shares_history(EtcdPeer& peer);
  Task<> check_database();

  Loop& loop_;
  std::filesystem::path member_;
  EtcdPeer self_;
  std::vector<EtcdPeer> peers_;
  uint64_t known_term_ = 0;  // This member's log has reached it.
  std::string last_problem_;
  Time good_until_;
  std::unique_ptr<Scope> checking_ = std::make_unique<Scope>();
};

}  // namespace tierswap
