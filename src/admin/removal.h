// What `tierswap host rm` and `tierswap pool rm` do. It uses only the interfaces in io/, so the
// simulator runs it too. Only the thread of the loop that it was given may use it, for one
// removal at a time.
//
// Each removal has one point of no return: the write of the node's key under retired/ in etcd.
// Before it nothing has changed, except that a pool node which never joined no longer can.
// Everything after it may be repeated, and the nodes act on the key by themselves, so an
// interrupted removal is finished by running it again. That write takes effect only while the
// check that led to it is in force; see Registry::Check.
#pragma once

#include <functional>

#include "admin/pool_risk.h"
#include "format/messages.pb.h"
#include "io/loop.h"
#include "io/network.h"
#include "registry/registry.h"

namespace tierswap {

struct RemovalOrder {
  uint32_t id = 0;
  bool force = false;
  // Whether admin.toml lists the node; etcd does not if it has never run. A number that neither
  // knows is refused, or the node that is given it later would be retired from the start.
  bool is_listed = false;
  // The addresses in admin.toml, by the nodes' names. etcd lacks a node's for a moment after its
  // first start, and after a restore may lack it or have a former one. A running node must not be
  // taken for dead then.
  std::map<std::string, std::string> listed_addresses;
  // Whether a silent node that other nodes hear is refused, as it is for every operator. The
  // simulator turns no such node away, since retiring one that nobody has heard must be safe too.
  bool asks_who_hears_it = false;
};

class Removal {
 public:
  // Sentences for the operator: what was lost, and what is still to happen.
  using Report = std::vector<std::string>;

  // The network must present the operator's certificate.
  Removal(Loop& loop, Network& network, KeyValue& etcd)
      : loop_(loop), network_(network), registry_(etcd) {}

  // On success the VMs' names are free, and so is the host's space on every pool node that the
  // report does not name.
  Task<Result<Report>> remove_host(RemovalOrder order);
  // On success every pool node that the report does not name has stopped counting on it.
  Task<Result<Report>> remove_pool_node(RemovalOrder order);

 private:
  using Addresses = std::map<std::string, std::string>;  // By the nodes' names.
  using Replies = std::map<std::string, pb::Reply>;      // Of the nodes that answered.

  void begin(std::string node);
  Task<Result<Report>> check_host(RemovalOrder order, Addresses pool);
  Task<Result<>> check_nobody_hears(uint32_t id, std::set<std::string> addresses, Addresses pool);
  Task<Result<>> check_would_say(std::string host, Addresses nodes);
  Task<Result<Report>> check_pool_node(RemovalOrder order, Roster roster, Addresses pool,
                                       std::optional<Registry::Check>& check);
  Task<RiskSurvey> survey_for(std::string node, Addresses nodes, bool is_forced);
  Task<bool> read_single_copies(Addresses nodes, Replies statuses, Time until);
  Task<Result<>> read_in_batches(std::string node, std::string address, pb::Request request,
                                 Time until);
  Task<Result<>> check_second_copies(RemovalOrder order, Addresses pool);
  Task<Result<>> verify_second_copies(RemovalOrder order, std::string address);
  Task<Result<bool>> has_drained_unrecorded(RemovalOrder order, Addresses pool);
  Task<Result<bool>> record_if_never_joined(PoolNodeId id, Addresses pool);

  // Repeats the request to each node until its reply satisfies `is_done`. Returns the nodes that
  // fell silent or ran out of time.
  Task<Addresses> await_pool(Addresses pool, pb::Request request,
                             std::function<bool(const pb::Reply&)> is_done);
  Task<Result<Addresses>> host_addresses(Roster roster);
  Task<Addresses> locate_pool(Roster roster, Addresses listed);
  // The answers of those of the host's addresses that answer. Nothing is waited for after them.
  Task<std::vector<pb::Reply>> ask_host(std::string host, std::set<std::string> addresses);
  // It adds to `starting` the nodes that say only that they are starting.
  Task<Replies> ask_all(Addresses nodes, pb::Request request,
                        std::set<std::string>* starting = nullptr);
  Task<pb::Reply> ask(std::string node, std::string address, pb::Request request);
  // Fails if the node has turned one of those calls away for its protocol.
  Result<> check_release(const std::string& node) const;

  Loop& loop_;
  Network& network_;
  Registry registry_;
  std::set<std::string> of_other_release_;
  std::string subject_;                       // The node that is being removed.
  std::set<std::string> subject_is_dead_at_;  // Addresses at which its patience has run out.
};

}  // namespace tierswap
