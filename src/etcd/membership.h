// One member's seat in etcd, as the other members keep it. A member whose disk went back gives up
// its seat, takes a new one as a learner, and gets its vote once it has caught up.
#pragma once

#include "daemon/config.h"
#include "io/signal.h"

namespace tierswap {

class EtcdMembership {
 public:
  // There must be other members.
  static Result<EtcdMembership> find(LinuxLoop& loop, const EtcdMemberConfig& config);

  // Whether the others make a quorum without this member.
  Task<bool> others_decide();
  // Whether they say, within a second, that they have no member of this id.
  Task<bool> is_gone(uint64_t id);

  // These wait for as long as it takes.
  Task<> give_up();
  Task<std::vector<std::string>> take_as_learner();  // Returns every member's peer address.
  Task<> earn_vote();

 private:
  struct Member {
    std::string id;
    std::string peer;
    bool learner = false;
  };

  EtcdMembership(Loop& loop, std::string peer, std::unique_ptr<EtcdGateway> others)
      : loop_(loop), peer_(std::move(peer)), others_(std::move(others)) {}

  Task<> look_for(uint64_t id, bool& gone, Signal& answered);
  Task<std::vector<Member>> members();
  Task<std::optional<Member>> own_entry();
  Task<> request(std::string change, nlohmann::json details);

  Loop& loop_;
  std::string peer_;
  std::unique_ptr<EtcdGateway> others_;
};

}  // namespace tierswap
