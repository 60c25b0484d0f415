#include "admin/removal.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/tuning.h"
#include "base/size.h"
#include "base/versions.h"
#include "io/gather.h"
#include "io/patience.h"
#include "rpc/peer.h"

namespace tierswap {
namespace {

using Addresses = std::map<std::string, std::string>;
using Replies = std::map<std::string, pb::Reply>;

pb::Request status_request() {
  pb::Request request;
  request.mutable_status();
  return request;
}

pb::Request usage_request(uint32_t host) {
  pb::Request request;
  request.set_usage_of_host(host);
  return request;
}

Addresses pool_addresses(const Roster& roster) {
  Addresses addresses;
  for (const pb::PoolMember& member : roster.pool_members) {
    if (member.state() == pb::PoolMember::LEFT) continue;
    addresses[node_name(PoolNodeId{member.id()})] = member.address();
  }
  return addresses;
}

std::vector<std::string> silent_among(const Addresses& asked, const Replies& replies) {
  std::vector<std::string> silent;
  for (const auto& [node, address] : asked) {
    if (!replies.contains(node)) silent.push_back(node);
  }
  return silent;
}

// Such a host lists no VM, and so no guest.
bool is_waiting_host(const pb::Reply& reply) {
  return reply.has_host_status() && !reply.host_status().shard().serving();
}

std::unexpected<Error> no_such_node(const std::string& node) {
  return fail(Code::not_found,
              fmt::format("the cluster has no {}; `tierswap status` lists its nodes", node));
}

std::unexpected<Error> refuse_while_heard(const std::string& node, const std::string& hearer) {
  return fail(
      Code::conflict,
      fmt::format("{} is not dead: it does not answer this machine, but {} hears it. Repair "
                  "that link, or stop the node first.",
                  node, hearer));
}

std::string describe_pool_usage(const Addresses& pool, const Replies& replies) {
  uint64_t used = 0;
  for (const auto& [node, reply] : replies) used += reply.host_usage().used_bytes();
  std::string text = format_size(used) + " in the pool, counting both copies";
  if (const auto silent = silent_among(pool, replies); !silent.empty()) {
    text += fmt::format(" but not {}, which did not answer", fmt::join(silent, ", "));
  }
  return text;
}

// Repair can replace the copies of a node that works only if two others work too.
Result<> check_two_work_without(const std::string& node, const Replies& statuses) {
  const auto works_and_stays = [&](const auto& entry) {
    const pb::PoolNodeStatus& status = entry.second.pool_node_status();
    return entry.first != node && entry.second.has_pool_node_status() &&
           status.state() == pb::PoolMember::ACTIVE && !status.disk_has_failed();
  };
  if (statuses.at(node).pool_node_status().disk_has_failed() ||
      std::ranges::count_if(statuses, works_and_stays) >= 2)
    return {};
  return fail(Code::conflict,
              fmt::format("without {} the nodes that work could not keep two copies. Bring back "
                          "those that are down or whose disk has failed, or add one with "
                          "`tierswap pool add`.",
                          node));
}

}  // namespace

Task<Result<Removal::Report>> Removal::remove_host(RemovalOrder order) {
  const std::string host = host_name(order.id);
  begin(host);
  const Result<Roster> roster = co_await registry_.roster();
  if (!roster) co_return fail(roster);
  const Addresses pool = co_await locate_pool(*roster, order.listed_addresses);

  Result<Report> report = Report();
  std::optional<Registry::Check> check;
  if (!roster->retired.contains(host)) {
    const auto begun = co_await registry_.begin_host_check(order.id, loop_.random());
    if (!begun) co_return fail(begun);
    check = *begun;
    report = co_await check_host(order, pool);
  }
  if (!report) co_return report;
  // The retirement comes first, or the host could write its records again as they are erased.
  Result<> done = co_await registry_.put_retirement(host, check);
  if (done) done = co_await registry_.erase_host(order.id);
  if (!done) co_return fail(done.error().code, done.error().message + "; run this command again");

  const auto has_reclaimed = [](const pb::Reply& reply) {
    return reply.host_usage().retired() && reply.host_usage().granted_bytes() == 0;
  };
  for (const auto& [late, address] :
       co_await await_pool(pool, usage_request(order.id), has_reclaimed)) {
    report->push_back(late + " will free the host's space once it runs and reaches etcd.");
  }
  co_return report;
}

Task<Result<Removal::Report>> Removal::check_host(RemovalOrder order, Addresses pool) {
  const std::string host = host_name(order.id);
  const Result<Addresses> hosts = co_await host_addresses({});
  if (!hosts) co_return fail(hosts);
  if (!hosts->contains(host) && !order.is_listed) co_return no_such_node(host);
  std::set<std::string> addresses;
  if (hosts->contains(host)) addresses.insert(hosts->at(host));
  if (order.listed_addresses.contains(host)) addresses.insert(order.listed_addresses.at(host));
  if (order.asks_who_hears_it) {
    if (const Result<> unheard = co_await check_nobody_hears(order.id, addresses, pool); !unheard)
      co_return fail(unheard);
  }
  // The host is asked last, since a guest may attach while a silent pool node is waited for.
  const Replies usage = co_await ask_all(pool, usage_request(order.id));
  std::vector<pb::Reply> own;
  for (Retry retry(loop_, tuning::kRemovalServingRetry);; co_await retry.wait()) {
    own = co_await ask_host(host, addresses);
    if (!order.force || std::ranges::none_of(own, is_waiting_host)) break;
    if (!retry.is_exhausted()) continue;
    co_return fail(Code::conflict,
                   fmt::format("{} is not dead: it is starting or busy, and cannot say whether "
                               "guests wait for it. Repeat this once it serves, or stop its daemon "
                               "to give up their memory.",
                               host));
  }
  if (const Result<> known = check_release(host); !known) co_return fail(known);

  // Count the VMs that the host reports as well as those in etcd, since etcd may have been restored
  // from a backup.
  std::set<std::string> vms;
  std::set<std::string> in_use;
  for (const pb::Reply& reply : own) {
    for (const pb::VmStatus& vm : reply.host_status().shard().vms()) {
      vms.insert(vm.spec().name());
      if (vm.in_use()) in_use.insert(vm.spec().name());
    }
  }
  if (!in_use.empty()) {
    co_return fail(Code::conflict,
                   fmt::format("{} is not dead: it serves the guests of {}, which would lose their "
                               "memory. Stop those guests or the host's daemon first.",
                               host, fmt::join(in_use, ", ")));
  }
  const auto registered = co_await registry_.vms();
  if (!registered) co_return fail(registered);
  for (const pb::VmSpec& vm : *registered) {
    if (vm.owner() == order.id) vms.insert(vm.name());
  }
  // For the same reason, only a serving host can show that it has no pages.
  const auto is_serving = [](const pb::Reply& reply) {
    return reply.host_status().shard().serving();
  };
  if (vms.empty() && std::ranges::any_of(own, is_serving)) co_return Report();

  const std::string size = describe_pool_usage(pool, usage);
  const std::string loss =
      vms.empty() ? fmt::format("any pages of VMs that etcd does not list ({})", size)
                  : fmt::format("its VMs ({}) and their {}", fmt::join(vms, ", "), size);
  if (order.force) co_return Report{fmt::format("Deleted {}.", loss)};
  co_return fail(Code::conflict,
                 fmt::format("removing {} would delete {}. {}", host, loss,
                             own.empty() || vms.empty()
                                 ? "If the host is dead for good, add --force."
                                 : "Remove them with `tierswap vm rm`, or add --force."));
}

// Only the link from this machine may be down. A living host asks each pool node for something
// every few seconds, and one that swaps also moves its root in etcd.
Task<Result<>> Removal::check_nobody_hears(uint32_t id, std::set<std::string> addresses,
                                           Addresses pool) {
  const std::string host = host_name(id);
  const Time since = loop_.now() + tuning::kLastWordsTime;
  const Time until = since + tuning::kLongestSilenceOfAHost;
  if (!(co_await ask_host(host, addresses)).empty()) co_return {};
  const Result<pb::DiskRecord> before = co_await registry_.disk(host);
  if (!before) co_return fail(before);
  std::optional<std::string> hearer;
  std::set<std::string> unheard_by;
  for (Retry retry(loop_, tuning::kRemovalListenRetry); !hearer;) {
    co_await retry.wait();
    const Time asked_at = loop_.now();
    bool may_be_heard_yet = false;
    for (const auto& [node, reply] : co_await ask_all(pool, usage_request(id))) {
      if (!reply.host_usage().has_heard_ms_ago()) {
        unheard_by.insert(node);
        continue;
      }
      const Duration ago = std::min<uint64_t>(reply.host_usage().heard_ms_ago(), UINT32_MAX) * 1ms;
      if (asked_at - ago > since) hearer = node;
      may_be_heard_yet |= ago < tuning::kLongestSilenceOfAHost;
    }
    const Result<pb::DiskRecord> now = co_await registry_.disk(host);
    if (!now) co_return fail(now);
    if (now->ledger_root() != before->ledger_root()) hearer = "etcd";
    if (!may_be_heard_yet || asked_at >= until) break;
  }
  std::erase_if(pool, [&](const auto& entry) { return !unheard_by.contains(entry.first); });
  Result<> unheard;
  if (hearer) {
    unheard = refuse_while_heard(host, *hearer);
  } else {
    unheard = co_await check_would_say(host, pool);
  }
  // It may have just come back, and can then speak for itself.
  if (unheard || !(co_await ask_host(host, addresses)).empty()) co_return {};
  co_return unheard;
}

// For pool nodes that have not said that they hear the host. Up to 0.4.0, none ever does.
Task<Result<>> Removal::check_would_say(std::string host, Addresses nodes) {
  for (const auto& [node, reply] : co_await ask_all(nodes, status_request())) {
    if (reply.release() == kRelease) nodes.erase(node);
  }
  if (nodes.empty()) co_return {};
  co_return fail(Code::conflict,
                 fmt::format("{} does not answer this machine, and {} cannot say whether it hears "
                             "that host. Upgrade the pool nodes to {} first. Or make sure that the "
                             "host is stopped, and use their release's command.",
                             host, nodes.begin()->first, kRelease));
}

Task<Result<Removal::Report>> Removal::remove_pool_node(RemovalOrder order) {
  const std::string node = node_name(PoolNodeId{order.id});
  begin(node);
  const Result<Roster> roster = co_await registry_.roster();
  if (!roster) co_return fail(roster);
  const auto member = std::ranges::find(roster->pool_members, order.id, &pb::PoolMember::id);
  const bool is_member = member != roster->pool_members.end();
  if (!is_member && !order.is_listed) co_return no_such_node(node);
  Addresses pool = co_await locate_pool(*roster, order.listed_addresses);

  bool has_left = is_member && member->state() == pb::PoolMember::LEFT;
  if (!has_left) {
    const auto drained = co_await has_drained_unrecorded(order, pool);
    if (!drained) co_return fail(drained);
    has_left = *drained;
  }

  Result<Report> report = Report();
  std::optional<Registry::Check> check;
  if (!has_left) {
    report = co_await check_pool_node(order, *roster, pool, check);
    if (!report) co_return report;
    if (!is_member) {
      const auto put = co_await record_if_never_joined(PoolNodeId{order.id}, pool);
      if (!put) co_return fail(put);
      has_left = *put;
    }
  }
  const bool has_drained = has_left && !(is_member && member->retired());
  if (const Result<> put = co_await registry_.put_retirement(node, check, has_drained); !put) {
    co_return fail(put.error().code, put.error().message + "; run this command again");
  }

  pool.erase(node);
  const auto has_heard = [id = order.id](const pb::Reply& reply) {
    return std::ranges::count(reply.pool_node_status().peers(), id) == 0;
  };
  for (const auto& [late, address] : co_await await_pool(pool, status_request(), has_heard)) {
    report->push_back(late + " will learn of this once it runs and reaches etcd.");
  }
  co_return report;
}

// For a node that has not drained. If it succeeds, it has set `check`.
Task<Result<Removal::Report>> Removal::check_pool_node(RemovalOrder order, Roster roster,
                                                       Addresses pool,
                                                       std::optional<Registry::Check>& check) {
  const std::string node = node_name(PoolNodeId{order.id});
  const auto stays = [&](const pb::PoolMember& member) {
    return member.id() != order.id && member.state() == pb::PoolMember::ACTIVE;
  };
  if (std::ranges::count_if(roster.pool_members, stays) < 2) {
    co_return fail(Code::invalid,
                   fmt::format("without {} the pool could not keep two copies, so it could take no "
                               "pages; add a node with `tierswap pool add` and start it first",
                               node));
  }
  Result<Addresses> nodes = co_await host_addresses(roster);
  if (!nodes) co_return fail(nodes);
  for (const auto& [name, address] : order.listed_addresses) {
    if (host_named(name) && !roster.retired.contains(name)) nodes->try_emplace(name, address);
  }
  nodes->insert(pool.begin(), pool.end());
  const RiskSurvey survey = co_await survey_for(node, *nodes, order.force);
  if (const Result<> known = check_release(node); !known) co_return fail(known);
  if (survey.starting.contains(node)) {
    co_return fail(Code::conflict,
                   fmt::format("{} is starting, and cannot say yet whether it holds an only copy. "
                               "Repeat this once it has started, or stop it to give up its disk.",
                               node));
  }

  const bool is_running = survey.replies.contains(node);
  Report report;
  if (is_running) {
    Result<> safe = co_await check_second_copies(order, pool);
    if (safe) safe = co_await verify_second_copies(order, pool.at(node));
    if (safe) safe = check_two_work_without(node, survey.replies);
    if (!safe) co_return fail(safe);
    report.push_back(
        fmt::format("Other pool nodes have read their copies of all that {} held.", node));
  } else {
    for (const auto& [name, reply] : survey.replies) {
      const auto& reached = reply.host_status().shard().reachable_pool_nodes();
      if (order.asks_who_hears_it && std::ranges::count(reached, order.id) > 0)
        co_return refuse_while_heard(node, name);
    }
    report = describe_risk(node, survey);
  }
  if (!order.force) {
    co_return fail(Code::conflict,
                   fmt::format("{} does not answer, so it cannot hand over what it holds. {} If it "
                               "is dead for good, add --force; its disk can never be used again.",
                               node, fmt::join(report, " ")));
  }

  const auto begun = co_await registry_.begin_pool_check(roster.pool_members, loop_.random());
  if (!begun) co_return fail(begun);
  check = *begun;
  if (is_running) {
    if (const auto safe = co_await check_second_copies(order, pool); !safe) co_return fail(safe);
  }
  report.emplace_back("Stop no other pool node while `tierswap status` shows SINGLE_COPIES.");
  co_return report;
}

// If the node is silent, the others read their single copies, and the survey is repeated until the
// hosts can tell what those nodes hold.
Task<RiskSurvey> Removal::survey_for(std::string node, Addresses nodes, bool is_forced) {
  std::vector<std::string> silent_in_pool;
  Time steady_since = loop_.now();
  bool has_tried_reading = false;
  bool has_read = false;
  for (Retry retry(loop_, tuning::kRemovalInventoryRetry);; co_await retry.wait()) {
    const Time asked_at = loop_.now();
    RiskSurvey survey;
    survey.replies = co_await ask_all(nodes, status_request(), &survey.starting);
    if (survey.replies.contains(node) || survey.starting.contains(node)) co_return survey;
    std::vector<std::string> silent = silent_among(nodes, survey.replies);
    survey.silent = {silent.begin(), silent.end()};
    std::erase_if(silent, [](const std::string& name) { return !node_named(name); });
    if (std::exchange(silent_in_pool, silent) != silent) {
      steady_since = asked_at;
      has_read = false;
    }
    if (!std::exchange(has_tried_reading, true)) {
      // With --force the operator has decided, and hosts may be waiting for the retirement.
      const Time until = is_forced ? loop_.now() + tuning::kForcedRemovalReadTime : kNever;
      has_read = co_await read_single_copies(nodes, survey.replies, until);
      steady_since = loop_.now();
      retry.reset();
      continue;
    }
    survey.has_read_single_copies = has_read;
    survey.steady_for = asked_at - steady_since;
    if (!awaits_inventory(survey) || retry.is_exhausted()) co_return survey;
  }
}

// Returns whether all have. A node of protocol 6 or 7 does not know the request.
Task<bool> Removal::read_single_copies(Addresses nodes, Replies statuses, Time until) {
  pb::Request request;
  request.mutable_read_single_copies();
  std::vector<Task<Result<>>> reads;
  bool is_complete = true;
  for (const auto& [name, reply] : statuses) {
    if (!reply.has_pool_node_status()) continue;
    if (reply.pool_node_status().disk_has_failed()) {
      is_complete = false;
    } else {
      reads.push_back(read_in_batches(name, nodes.at(name), request, until));
    }
  }
  for (const Result<>& read : co_await gather(std::move(reads))) is_complete &= read.has_value();
  co_return is_complete;
}

Task<Result<>> Removal::read_in_batches(std::string node, std::string address, pb::Request request,
                                        Time until) {
  Peer peer(loop_, network_, node, std::move(address));
  const bool is_own = request.has_read_single_copies();
  pb::CopyCursor& cursor =
      is_own ? *request.mutable_read_single_copies() : *request.mutable_verify_copies();
  Time next_report = loop_.now() + (is_own ? tuning::kRemovalProgressInterval : 0s);
  uint64_t batches = 0;
  for (Retry retry(loop_, tuning::kRemovalVerifyRetry); loop_.now() < until;) {
    const Time answer_by = std::min(until, loop_.now() + tuning::kRemovalVerifyTimeout);
    const pb::Reply reply = co_await peer.call(request, answer_by - loop_.now());
    if (reply.has_copies_verified()) {
      cursor = reply.copies_verified();
      if (!cursor.has_after()) co_return {};
      retry.reset();
      ++batches;
      if (loop_.now() < next_report) continue;
      next_report = loop_.now() + tuning::kRemovalProgressInterval;
      spdlog::info("{} read batch {}, and reached the pages of {}",
                   is_own ? node + " has" : "they have", batches,
                   host_name(cursor.after().owner()));
    } else if (failed_with(outcome(reply), Code::unreachable) && !retry.is_exhausted()) {
      co_await retry.wait();
    } else {
      co_return fail(Code::conflict, reply.error_message());
    }
  }
  co_return fail(Code::unreachable, "the time is up");
}

// For a running node. It takes about as long as reading the node's disk.
Task<Result<>> Removal::verify_second_copies(RemovalOrder order, std::string address) {
  const std::string node = node_name(PoolNodeId{order.id});
  pb::Request request;
  request.mutable_verify_copies();
  spdlog::info(
      "other nodes are reading their copies of what {} holds, in the order of the hosts' numbers",
      node);
  const Result<> read = co_await read_in_batches(node, std::move(address), request, kNever);
  if (read) co_return {};
  co_return fail(Code::conflict,
                 fmt::format("{} is running, and may hold the only good copy of some pages: {}. "
                             "Empty it first with `tierswap pool drain {}`, or stop it to give "
                             "those up.",
                             node, read.error().message, order.id));
}

// For a running node. It may not know yet that a partner has fallen silent, restarted, lost its
// disk or been retired, so each one must answer now. Nothing slow may come between this and the
// retirement.
Task<Result<>> Removal::check_second_copies(RemovalOrder order, Addresses pool) {
  const std::string node = node_name(PoolNodeId{order.id});
  const pb::Reply own = co_await ask(node, pool.at(node), status_request());
  if (const Result<> answered = outcome(own); !answered)
    co_return fail(Code::conflict, answered.error().message + "; run this command again");
  const pb::PoolNodeStatus& status = own.pool_node_status();
  const auto refuse = [&](const std::string& why) {
    const std::string advice =
        status.state() == pb::PoolMember::DRAINING
            ? "Repeat this once `tierswap status` no longer shows it DRAINING."
            : fmt::format("Empty it first with `tierswap pool drain {}`.", order.id);
    return fail(Code::conflict, fmt::format("{} is running, and {}. {}", node, why, advice));
  };
  if (status.single_copy_bytes() > 0)
    co_return refuse("may hold the only copy of " + format_size(status.single_copy_bytes()));
  if (!order.force) co_return refuse("holds " + format_size(status.used_bytes()));

  std::erase_if(pool, [&](const auto& entry) {
    return !status.partners().contains(std::to_underlying(*node_named(entry.first)));
  });
  const Replies partners = co_await ask_all(pool, status_request());
  for (const auto& [id, run] : status.partners()) {
    const std::string partner = node_name(PoolNodeId{id});
    const auto answer = partners.find(partner);
    if (answer == partners.end() || answer->second.pool_node_status().run() != run ||
        !answer->second.pool_node_status().caught_up())
      co_return refuse("may hold the only copy of what it shared with " + partner);
  }
  co_return {};
}

// A restored etcd may have forgotten a drain that only one pool node still remembers, because the
// others have lost their disks. Such a node needs no --force.
// That one node could have been broken into, so all others must answer, and none may know
// better. With --force, those that are said to have drained too need not answer, or two of them
// would wait for each other.
Task<Result<bool>> Removal::has_drained_unrecorded(RemovalOrder order, Addresses pool) {
  const std::string node = node_name(PoolNodeId{order.id});
  const auto own = pool.extract(node);
  const Replies replies = co_await ask_all(pool, status_request());
  std::set<uint32_t> drained;
  std::vector<pb::SignedIncarnation> departures;
  for (const auto& [name, reply] : replies) {
    const auto& seen = reply.pool_node_status().seen_drained();
    drained.insert(seen.begin(), seen.end());
    const auto& ends = reply.pool_node_status().seen_departures();
    departures.insert(departures.end(), ends.begin(), ends.end());
  }
  for (const auto& [name, reply] : replies) {
    for (const uint32_t id : reply.pool_node_status().seen_staying()) drained.erase(id);
    if (std::ranges::count(reply.pool_node_status().seen_retired(), order.id) > 0) co_return false;
  }
  if (!drained.contains(order.id)) co_return false;
  if (order.force) {
    for (const uint32_t id : drained) pool.erase(node_name(PoolNodeId{id}));
  }
  if (const auto silent = silent_among(pool, replies); !silent.empty()) {
    co_return fail(Code::conflict,
                   fmt::format("a pool node says that {} has drained, which etcd has forgotten, "
                               "but {} did not answer. Repeat this once they are back, or retired. "
                               "If they had drained too, add --force.",
                               node, fmt::join(silent, ", ")));
  }
  const auto record = co_await registry_.disk(node);
  if (!record) co_return fail(record);
  if (may_have_run_since(*record, PoolNodeId{order.id}, departures)) co_return false;
  if (own.empty()) co_return true;  // If it ran, it would have put its record back.
  const pb::Reply reply = co_await ask(node, own.mapped(), status_request());
  co_return !outcome(reply) || reply.pool_node_status().state() == pb::PoolMember::LEFT;
}

// For a node of which etcd has no record. If it never joined, it holds nothing.
// But etcd may have been restored from before it joined, so this asks the
// nodes from which a host's recovery would learn of it: all but one. Returns whether it never
// joined.
Task<Result<bool>> Removal::record_if_never_joined(PoolNodeId id, Addresses pool) {
  const std::string node = node_name(id);
  Replies replies = co_await ask_all(pool, status_request());
  if (replies.contains(node)) co_return false;
  for (const auto& [name, reply] : replies) {
    const pb::PoolNodeStatus& other = reply.pool_node_status();
    // etcd may have forgotten its retirement too, and the pool has yet to put that back.
    if (std::ranges::count(other.peers(), std::to_underlying(id)) > 0 ||
        std::ranges::count(other.seen_retired(), std::to_underlying(id)) > 0)
      co_return false;
  }
  std::erase_if(replies, [](const auto& it) { return !it.second.pool_node_status().caught_up(); });
  if (const auto silent = silent_among(pool, replies); silent.size() > 1) {
    co_return fail(Code::conflict,
                   fmt::format("etcd has no record of {}, but {} may know it, and are down or "
                               "catching up. Repeat this once they are back, or retired.",
                               node, fmt::join(silent, ", ")));
  }
  if (const Result<> put = co_await registry_.put_unjoined_member(id); !put) {
    co_return fail(put.error().code, put.error().message + "; run this command again");
  }
  co_return true;
}

// Pool nodes read the roster every second. Once they have, the retirement holds even if etcd fails.
Task<Addresses> Removal::await_pool(Addresses pool, pb::Request request,
                                    std::function<bool(const pb::Reply&)> is_done) {
  Addresses waiting = pool;
  for (Retry retry(loop_, tuning::kRemovalPropagationRetry);; co_await retry.wait()) {
    for (const auto& [node, reply] : co_await ask_all(std::exchange(waiting, {}), request)) {
      if (is_done(reply)) {
        pool.erase(node);
      } else {
        waiting[node] = pool.at(node);
      }
    }
    if (waiting.empty() || retry.is_exhausted()) co_return pool;
  }
}

Task<Result<Addresses>> Removal::host_addresses(Roster roster) {
  const auto hosts = co_await registry_.hosts();
  if (!hosts) co_return fail(hosts);
  Addresses addresses;
  for (const pb::HostRecord& host : *hosts) {
    const std::string name = host_name(host.id());
    if (!roster.retired.contains(name)) addresses[name] = host.address();
  }
  co_return addresses;
}

// The members, and the nodes that etcd has forgotten but that answer. Each has its address in etcd,
// unless it answers only at the one in admin.toml.
Task<Addresses> Removal::locate_pool(Roster roster, Addresses listed) {
  Addresses pool = pool_addresses(roster);
  std::erase_if(listed, [&](const auto& entry) {
    const std::optional<PoolNodeId> id = node_named(entry.first);
    if (!id) return true;
    const auto member =
        std::ranges::find(roster.pool_members, std::to_underlying(*id), &pb::PoolMember::id);
    return member != roster.pool_members.end() &&
           (member->state() == pb::PoolMember::LEFT || member->address() == entry.second);
  });
  if (listed.empty()) co_return pool;
  std::set<std::string> running;
  for (const auto& [node, reply] : co_await ask_all(listed, status_request(), &running))
    running.insert(node);
  Addresses former = pool;
  std::erase_if(former, [&](const auto& entry) { return !running.contains(entry.first); });
  for (const auto& [node, reply] : co_await ask_all(former, status_request())) running.erase(node);
  for (const std::string& node : running) pool[node] = listed.at(node);
  co_return pool;
}

Task<std::vector<pb::Reply>> Removal::ask_host(std::string host, std::set<std::string> addresses) {
  for (;;) {
    std::vector<Task<pb::Reply>> calls;
    for (const std::string& address : addresses)
      calls.push_back(ask(host, address, status_request()));
    const std::vector<pb::Reply> replies = co_await gather(std::move(calls));
    std::set<std::string> answering;
    for (auto reply = replies.begin(); const std::string& address : addresses) {
      if (outcome(*reply++)) answering.insert(address);
    }
    if (answering == addresses) co_return replies;
    addresses = std::move(answering);
  }
}

Task<Replies> Removal::ask_all(Addresses nodes, pb::Request request,
                               std::set<std::string>* starting) {
  std::vector<Task<pb::Reply>> calls;
  for (const auto& [node, address] : nodes) calls.push_back(ask(node, address, request));
  std::vector<pb::Reply> answers = co_await gather(std::move(calls));
  Replies replies;
  for (auto answer = answers.begin(); const auto& [node, address] : nodes) {
    if (starting != nullptr && answer->is_starting()) starting->insert(node);
    if (outcome(*answer)) replies[node] = std::move(*answer);
    ++answer;
  }
  co_return replies;
}

// A node that is only restarting must not be taken for dead, so a failed call is repeated. That
// happens at least once, since this process may itself have stood still during the first.
//
// The node that is to be removed loses its pages if it passes for dead, so it gets as long as any
// command gives a silent node. It gets that once for each silence, since it is asked in rounds.
Task<pb::Reply> Removal::ask(std::string node, std::string address, pb::Request request) {
  Peer peer(loop_, network_, node, address);
  std::optional<Patience> patience;
  if (node == subject_ && !subject_is_dead_at_.contains(address))
    patience.emplace(loop_, tuning::kAdminConnectRetry);
  for (Retry retry(loop_, tuning::kRemovalAnswerRetry);;) {
    pb::Reply reply = co_await peer.call(request, tuning::kRemovalAnswerRetry.timeout);
    if (reply.id() == 0 && reply.error_message().ends_with(kOtherReleaseAdvice))
      of_other_release_.insert(node);
    if (outcome(reply)) {
      if (node == subject_) subject_is_dead_at_.erase(address);
      co_return reply;
    }
    if (patience ? patience->is_exhausted() : retry.attempts() > 1 && retry.is_exhausted()) {
      if (node == subject_ && !reply.is_starting()) subject_is_dead_at_.insert(address);
      co_return reply;
    }
    if (patience) {
      co_await patience->wait();
    } else {
      co_await retry.wait();
    }
  }
}

void Removal::begin(std::string node) {
  subject_ = std::move(node);
  subject_is_dead_at_.clear();
}

Result<> Removal::check_release(const std::string& node) const {
  if (!of_other_release_.contains(node)) return {};
  return fail(Code::conflict,
              fmt::format("{} is not dead, but runs another release, and cannot be asked what it "
                          "holds. Use that release's command, or stop the node first.",
                          node));
}

}  // namespace tierswap
