#include "host/daemon/load_poll.h"

#include "host/daemon/tuning.h"
#include "io/gather.h"
#include "registry/registry.h"
#include "rpc/peer.h"

namespace tierswap {
namespace {

Task<Result<pb::HostStatus>> ask(Loop& loop, Network& network, pb::HostRecord host) {
  Peer peer(loop, network, host_name(host.id()), host.address());
  pb::Request request;
  request.mutable_host_load();
  const pb::Reply reply = co_await peer.call(request, tuning::kLoadPollTimeout);
  if (const Result<> answered = outcome(reply); !answered) co_return fail(answered);
  co_return reply.host_status();
}

}  // namespace

Task<Result<HostStatuses>> poll_loads(Loop& loop, Network& network, KeyValue& etcd) {
  Registry registry(etcd);
  const Result<Roster> roster = co_await registry.roster();
  if (!roster) co_return fail(roster);
  auto hosts = co_await registry.hosts();
  if (!hosts) co_return fail(hosts);
  std::erase_if(*hosts, [&](const pb::HostRecord& host) {
    return roster->retired.contains(host_name(host.id()));
  });
  std::vector<Task<Result<pb::HostStatus>>> calls;
  for (const pb::HostRecord& host : *hosts) calls.push_back(ask(loop, network, host));
  HostStatuses loads;
  for (auto host = hosts->begin(); auto& load : co_await gather(std::move(calls)))
    loads[host++->id()] = std::move(load);
  co_return loads;
}

}  // namespace tierswap
