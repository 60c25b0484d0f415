// How members that cannot vouch for their disks, and find no quorum to rejoin, make one without
// losing a write. Each waits with its etcd stopped, and says on its peer port where its log ends.
//
// A member may start once it has heard from every other, if fewer than a majority come before it:
// first those that vote already, then those that wait, newest log first. So exactly a majority
// starts, and an election needs every one of them. Unless all who acknowledged a write have lost
// it, one of that majority has it: one that votes already, or else the newest of those that waited.
// Raft elects nobody who is behind that one. The rest go on waiting, and then rejoin.
//
// One whose log is as new as every other has lost nothing, and may start besides.
#pragma once

#include "etcd/https_proxy.h"
#include "etcd/member_config.h"
#include "etcd/wal_follower.h"

namespace tierswap {

class QuorumBootstrap {
 public:
  // `own` is empty if the disk is known to be of no use.
  static Result<QuorumBootstrap> join(LinuxLoop& loop, const EtcdMemberConfig& config,
                                      std::optional<LogEnd> own);

  // Asks the others once. It agrees only when their answers have allowed it for some time.
  Task<bool> may_start();
  // This member is about to give up its disk.
  void withdraw() { own_->reset(); }

 private:
  enum class Standing : uint8_t { silent, voter, learner, newer, level, older };

  struct Other {
    uint32_t id = 0;
    std::string peer;
    std::unique_ptr<HttpsClient> client;
    bool missed = false;
  };

  QuorumBootstrap(Loop& loop, uint32_t id) : loop_(loop), id_(id) {}

  Task<Standing> ask(const Other& other);

  Loop& loop_;
  uint32_t id_;
  std::shared_ptr<std::optional<LogEnd>> own_;  // Shared with the gate.
  std::unique_ptr<HttpsProxy> gate_;
  std::vector<Other> others_;
  bool has_newest_log_ = false;
  Time start_at_ = kNever;
};

}  // namespace tierswap
