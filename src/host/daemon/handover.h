// Lets the host that a guest moves to ask the host that it leaves for what QEMU's stream lacks: the
// guest's limits, and which of its pages are hot. It has both ends of that call, and belongs to the
// control loop.
//
// Two tenants' domains may have one name, and any host may add a VM of any name. So each end proves
// that it knows the guest's UUID, in a way that is of no use to a third host. Without a UUID, only
// a VM that the user has named is asked. The two ends share no other secret, so nothing that a
// stranger or another host can read may have a whole UUID. See journal/3290. But a
// host's users can read it in /proc. So every host that is asked is heard, and limits count only if
// all who answer agree on them.
//
// A domain may change its name, and an unpaged one may have no VM. So if no VM of its name has it,
// every host is asked for the guest of that UUID. So is every known host while etcd is silent.
#pragma once

#include "host/daemon/guest_records.h"
#include "host/daemon/host_control.h"
#include "host/daemon/known_hosts.h"
#include "rpc/peer.h"

namespace tierswap {

Task<pb::Reply> hand_over(const HostConfig& config, HostControl& control, ShardThread& shard,
                          std::string caller, pb::HandoverRequest request);

// Whether the VM that the user has named as a guest's source is on this host, and pages that guest.
Task<bool> is_paged_here(const HostConfig& config, HostControl& control, pb::GuestStart start);

// The search for one guest's source. All of its calls together take a few seconds at most.
class SourceSearch {
 public:
  SourceSearch(Loop& loop, Network& network, KeyValue& etcd, KnownHosts& hosts, uint32_t host,
               const std::string& guest, pb::GuestStart start);

  // The guest's record on the other host that runs it, if there is one. It covers all of its RAM.
  // Only the first call searches.
  Task<std::optional<pb::GuestRecord>> find_record(bool asks_every_host = false);
  // Whether two guests have answered to the UUID, with different limits. One may be a stranger's.
  bool is_disputed() const { return is_disputed_; }
  // After a search without a record. It fails if a source that is known to etcd or the user has not
  // answered: with `unreachable` at first, and for good once the launcher has waited long enough.
  Result<> check_no_silent_source(const ClientProcess& launcher) const;
  // For once etcd has shown that it answers. If it did not answer the search in time, this waits
  // again, and returns whether find_record() now has a record.
  Task<bool> finds_it_late();
  // Whether the search has left that open. This start may yet fail, and be repeated.
  bool may_run_under_another_name() const;
  // Whether a paged QEMU runs the guest, under its name and UUID. False in doubt. A restored copy
  // of it has the UUID too, and a stock QEMU has no record at all. So unless the user has named the
  // source, it is also false if any host, this one too, has a stock QEMU of that UUID.
  Task<bool> is_paged_there(QemuCensus& census);
  Task<Bytes> hot_pages(uint32_t count);  // For afterwards. Empty if no source says.

 private:
  struct Candidate {
    std::string vm;  // Empty for any.
    std::string host;
    std::unique_ptr<Peer> peer;
  };

  Task<> await_answers(Duration patience, size_t other_tasks = 0);
  Task<> search(bool asks_every_host);
  void begin_asking(const pb::HostRecord& host, std::string vm);
  Task<> try_candidate(Candidate candidate);
  void note_answer(Candidate candidate, const pb::GuestRecord& record);
  Task<bool> has_stock_qemu(pb::HostRecord host);
  Task<Result<pb::Handover>> ask(const Candidate& candidate, std::string vm, uint32_t hot_pages);
  Task<Result<pb::Handover>> call(Peer& peer, std::string host, pb::HandoverRequest question,
                                  Duration timeout);

  Loop& loop_;
  Network& network_;
  Registry registry_;
  KnownHosts& hosts_;
  const uint32_t host_;
  const std::string guest_;
  const pb::GuestStart start_;
  std::set<std::string>
      silent_;  // The hosts that have a VM of the guest's name, until they answer.
  size_t unanswered_ = 0;
  bool is_disputed_ = false;
  bool has_searched_ = false;
  bool has_listed_ = false;
  bool has_missed_etcd_ = false;
  std::optional<Candidate> source_;
  std::optional<pb::GuestRecord> record_;
  Signal progress_;
  Scope tasks_;
};

}  // namespace tierswap
