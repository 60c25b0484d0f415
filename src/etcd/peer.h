// Another member of etcd, as a member that is about to start sees it. Only the thread of the loop
// that it was given may use it.
//
// Every member answers `GET /members` on its peer port. A running etcd does so with its member
// list, even without a quorum. A member that waits to catch up does so with a WaitingMember.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <variant>

#include "etcd/https_proxy.h"
#include "etcd/member_config.h"
#include "etcd/wal.h"

namespace tierswap {

struct AbsentMember {
  bool operator==(const AbsentMember&) const = default;
};

struct RunningMember {
  std::set<std::string> voters;  // The peer URLs in its member list.
  bool is_voter = false;   // Only an operator's own change to the membership makes it a learner.
  uint64_t askers_id = 0;  // The id under which it lists the member that asked, or zero.
  // Some member has published its client address, which it does through the log.
  bool has_had_quorum = false;

  bool operator==(const RunningMember&) const = default;
};

struct WaitingMember {
  LogSummary log;          // It has no entries unless its disk can be used.
  bool lost_data = false;  // It knows that its disk is old, empty or damaged.
  // Releases up to 0.2.0 say nothing of the rest.
  LogSummary reached{};  // See CheckedDisk for these two.
  bool may_hide_entries = false;
  bool has_restore_pending = false;
  bool is_founding = false;  // See founding.h.

  bool may_have_had_any_entry() const { return lost_data || may_hide_entries; }
  bool operator==(const WaitingMember&) const = default;
};

using MemberState = std::variant<AbsentMember, RunningMember, WaitingMember>;

// Answers on this member's peer port, for as long as the result lives.
Result<std::unique_ptr<HttpsProxy>> announce(LinuxLoop& loop, const EtcdMemberConfig& config,
                                             const WaitingMember& self);

class EtcdPeer {
 public:
  static Result<EtcdPeer> connect(LinuxLoop& loop, const EtcdMemberConfig& config, uint32_t id);
  // All members but this one.
  static Result<std::vector<EtcdPeer>> connect(LinuxLoop& loop, const EtcdMemberConfig& config);
  // Asks them all at once, and sets each one's state().
  static Task<> ask_all(std::span<EtcdPeer> peers, Duration timeout);

  uint32_t id() const { return id_; }
  const MemberState& state() const { return state_; }

  // Whether any of them holds the asker's id to be void. Call it after ask_all().
  //
  // An etcd that is replaying its log may not list that id yet, so a list without it counts only
  // while its member answers. But if that member says that the id was removed, only its own list
  // ends the denial: two void disks must not form a quorum while it is down.
  static Task<bool> any_denies(std::span<EtcdPeer> peers, LogOwner asker, Duration timeout);

  // The rest is for a running member.

  // Has a quorum commit an entry that changes nothing. Returns a log end at or after that entry.
  Task<Result<LogEnd>> commit_barrier(Duration timeout);
  // Adds the member that asks as a voter, and returns its id.
  Task<Result<uint64_t>> add_asker();
  // Its client port, for requests to etcd and to the supervisor. The two need separate connections.
  HttpsClient& etcd() { return *etcd_; }
  HttpsClient& supervisor() { return *supervisor_; }

 private:
  EtcdPeer(LinuxLoop& loop, const EtcdMemberConfig& config, uint32_t id)
      : loop_(loop), config_(config), id_(id) {}

  Result<std::unique_ptr<HttpsClient>> client_for(const std::string& address) const;
  MemberState state_in(const HttpAnswer& answer) const;
  Task<bool> says_removed(LogOwner asker, Duration timeout) const;
  Task<Result<nlohmann::json>> call(std::string method, std::string request, Duration timeout);

  LinuxLoop& loop_;
  const EtcdMemberConfig& config_;
  uint32_t id_;
  std::unique_ptr<HttpsClient> etcd_;
  std::unique_ptr<HttpsClient> supervisor_;
  MemberState state_;
  bool has_removed_asker_ = false;
};

// LogSummary as JSON.
void to_json(nlohmann::json& message, const LogSummary& log);
void from_json(const nlohmann::json& message, LogSummary& log);

}  // namespace tierswap
