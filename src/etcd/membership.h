// Changes one member's entry in etcd's membership, by asking the other members. A member whose disk
// is old or empty removes itself, adds itself again as a learner, and is promoted to a voter once
// it has caught up. Only the thread of the loop that it was given may use it.
#pragma once

#include "etcd/member_config.h"
#include "io/signal.h"

namespace tierswap {

class EtcdMembership {
 public:
  // Fails if there are no other members.
  static Result<EtcdMembership> connect(LinuxLoop& loop, const EtcdMemberConfig& config);

  // Whether the others make a quorum without this member.
  Task<bool> others_have_quorum();
  // Whether they say, within a second, that they have no member of this id.
  Task<bool> was_removed(uint64_t id);

  // These retry until they succeed.
  Task<> remove_self();
  Task<std::vector<std::string>> add_self_as_learner();  // Returns every member's peer address.
  Task<> promote_self();

 private:
  struct Member {
    std::string id;
    std::string peer;
    bool learner = false;
  };

  EtcdMembership(Loop& loop, std::string peer, std::unique_ptr<EtcdGateway> others)
      : loop_(loop), peer_(std::move(peer)), others_(std::move(others)) {}

  Task<> check_removed(uint64_t id, bool& removed, Signal& answered);
  Task<std::vector<Member>> members();
  Task<std::optional<Member>> own_entry();
  Task<> request(std::string change, nlohmann::json details);

  Loop& loop_;
  std::string peer_;
  std::unique_ptr<EtcdGateway> others_;
};

}  // namespace tierswap
