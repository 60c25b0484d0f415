#include "host/shard/name_check.h"

#include <fmt/format.h>

#include "host/shard/tuning.h"
#include "io/gather.h"

namespace tierswap {

Task<Result<>> NameCheck::run(std::string name) {
  const Time end = loop_.now() + tuning::kNameCheckPatience;
  for (;; co_await loop_.sleep(tuning::kNameCheckDelay)) {
    Result<> is_free = co_await try_once(name);
    if (!failed_with(is_free, Code::conflict)) co_return is_free;
    if (loop_.now() >= end) co_return fail(Code::unreachable, is_free.error().message);
  }
}

Task<Result<>> NameCheck::try_once(std::string name) {
  const auto answers = [](const Link& link) { return link->writes.responsive(); };
  if (!links_.all().empty() && std::ranges::none_of(links_.all(), answers)) {
    co_return fail(Code::conflict,
                   "a pool node must record a new VM's name; try again when the host reaches one");
  }
  Registry registry = links_.registry();
  const Result<pb::Era> era = co_await registry.era();
  if (!era) co_return fail(era);
  if (era->is_new_cluster() || era->restore() == made_up_for_) co_return {};
  const auto disks = co_await registry.disks();
  if (!disks) co_return fail(disks);
  const Result<Roster> roster = co_await registry.roster();
  if (!roster) co_return fail(roster);
  const PoolsWord pool = co_await ask_pool(name);

  std::set<uint32_t> hosts = pool.with_name;
  hosts.insert(pool.without_name.begin(), pool.without_name.end());
  for (const auto& [node, record] : *disks) {
    if (const auto host = host_named(node); host && record.issued() > 0) hosts.insert(*host);
  }
  std::erase_if(hosts, [&](uint32_t host) {
    const auto record = disks->find(host_name(host));
    return OwnerId{host} == links_.owner() || roster->retired.contains(host_name(host)) ||
           (record != disks->end() && !is_restored_since(record->second.roll_call(), *era));
  });
  for (const uint32_t host : hosts) {
    // An admission has waited for one node to have its manifest. A host without a pool has none.
    if (pool.without_name.contains(host) && !pool.with_name.contains(host) &&
        pool.silent_nodes == 0)
      continue;
    co_return fail(Code::conflict,
                   fmt::format("etcd was restored, and {} may have a VM named '{}' that it has yet "
                               "to record again; bring that host back or retire it, and try again",
                               host_name(host), name));
  }
  if (hosts.empty() && pool.silent_nodes == 0) made_up_for_ = era->restore();
  co_return {};
}

Task<NameCheck::PoolsWord> NameCheck::ask_pool(std::string name) {
  pb::Request request;
  request.mutable_read_ledger()->set_vm_name(std::move(name));
  PoolsWord word{.silent_nodes = links_.all().size()};
  std::vector<Task<pb::Reply>> calls;
  for (const Link& link : links_.all()) {
    if (link->writes.responsive())
      calls.push_back(links_.call(link, &PoolLink::writes, request, tuning::kNameCheckPatience));
  }
  for (const pb::Reply& reply : co_await gather(std::move(calls))) {
    if (!reply.ledger_copy().has_namesakes()) continue;
    const pb::LedgerCopy::Namesakes& found = reply.ledger_copy().namesakes();
    word.with_name.insert(found.hosts_with().begin(), found.hosts_with().end());
    word.without_name.insert(found.hosts_without().begin(), found.hosts_without().end());
    --word.silent_nodes;
  }
  co_return word;
}

}  // namespace tierswap
