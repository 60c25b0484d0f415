// How members that have rebooted, and find no quorum to rejoin, form one without losing a write.
// Such a member cannot tell whether its disk is current. It waits with its etcd stopped, and
// reports on its peer port where its log ends.
//
// The members are ranked: first those that are already voting, then those that wait, by newest log
// and then by lowest id. A member may start once it has heard from every other, if fewer than a
// majority rank before it. So exactly a majority starts, and an election needs every one of them.
// Unless all the members that acknowledged a write have lost it, one of that majority has it:
// either one that is already voting, or the waiting one with the newest log. Raft elects no leader
// that is behind that member. The others go on waiting, and then rejoin as learners.
//
// A member whose log is as new as every other member's has lost nothing, so it may also start.
//
// Only the thread of the loop that it was given may use it.
#pragma once

#include "etcd/https_proxy.h"
#include "etcd/member_config.h"
#include "etcd/wal_follower.h"

namespace tierswap {

class QuorumBootstrap {
 public:
  // `own` is the end of this member's log, or empty if its disk is known to be old or empty.
  static Result<QuorumBootstrap> join(LinuxLoop& loop, const EtcdMemberConfig& config,
                                      std::optional<LogEnd> own);

  // Queries the others once. Returns true only when their answers have allowed a start for
  // tuning::kEtcdBootstrapSettleTime.
  Task<bool> may_start();
  // Reports no log from now on, because this member is about to delete it.
  void withdraw() { own_->reset(); }

 private:
  // The last three are for a waiting member, and compare its log with this member's.
  enum class PeerState : uint8_t { unreachable, voter, learner, newer, equal, older };

  struct OtherMember {
    uint32_t id = 0;
    std::string peer;
    std::unique_ptr<HttpsClient> client;
    bool warned = false;
  };

  QuorumBootstrap(Loop& loop, uint32_t id) : loop_(loop), id_(id) {}

  Task<PeerState> ask(const OtherMember& other);

  Loop& loop_;
  uint32_t id_;
  std::shared_ptr<std::optional<LogEnd>> own_;  // Shared with the proxy.
  std::unique_ptr<HttpsProxy> proxy_;
  std::vector<OtherMember> others_;
  bool has_newest_log_ = false;
  Time start_at_ = kNever;
};

}  // namespace tierswap
