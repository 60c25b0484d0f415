#include "host/daemon/known_hosts.h"

#include <fstream>

#include "host/daemon/tuning.h"

namespace tierswap {

KnownHosts::KnownHosts(Loop& loop, KeyValue& etcd, const HostConfig& config, HostControl& control)
    : loop_(loop),
      registry_(etcd),
      host_(config.id),
      file_(config.runtime / "known-hosts"),
      control_(control) {
  tasks_.spawn(renewal_loop());
}

Task<Result<std::vector<pb::HostRecord>>> KnownHosts::renew() {
  Result<std::vector<pb::HostRecord>> hosts = co_await registry_.hosts();
  if (!hosts) co_return hosts;
  const Result<Roster> roster = co_await registry_.roster();
  std::erase_if(*hosts, [&](const pb::HostRecord& host) {
    return host.id() == host_ || (roster && roster->retired.contains(host_name(host.id())));
  });
  std::ofstream lines(file_);
  for (const pb::HostRecord& host : *hosts) lines << host.id() << ' ' << host.address() << '\n';
  co_return hosts;
}

std::vector<pb::HostRecord> KnownHosts::last_listed() const {
  std::vector<pb::HostRecord> hosts;
  std::ifstream lines(file_);
  std::string address;
  for (uint32_t id = 0; std::getline((lines >> id).ignore(), address);) {
    hosts.emplace_back().set_id(id);
    hosts.back().set_address(address);
  }
  return hosts;
}

Task<> KnownHosts::renewal_loop() {
  for (;;) {
    std::ignore = co_await renew();
    co_await control_.operator_adds_vm().wait_for(loop_.jitter(tuning::kKnownHostsRenewalInterval));
  }
}

}  // namespace tierswap
