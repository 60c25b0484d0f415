#include "daemon/host_control.h"

#include <fmt/core.h>

#include <algorithm>

#include "io/gather.h"
#include "registry/registry.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

uint64_t quota_sum(const pb::ShardStatus& shard) {
  uint64_t sum = 0;
  for (const pb::VmStatus& vm : shard.vms()) sum += vm.spec().quota_bytes();
  return sum;
}

std::optional<int> shard_with(const pb::HostStatus& host, const std::string& name) {
  for (int shard = 0; shard < host.shards_size(); ++shard) {
    for (const pb::VmStatus& vm : host.shards(shard).vms()) {
      if (vm.spec().name() == name) return shard;
    }
  }
  return {};
}

}  // namespace

Task<pb::Reply> HostControl::handle(std::string caller, pb::Request request) {
  if (caller == "admin" && request.has_status()) {
    pb::Reply reply;
    *reply.mutable_host_status() = co_await status();
    co_return reply;
  }
  if (caller == "admin" && request.has_map_vm()) co_return co_await map_vm(request.map_vm().name());
  if (caller != "admin" ||
      !(request.has_add_vm() || request.has_remove_vm() || request.has_set_vm())) {
    co_return error_reply({Code::invalid, "a host takes no such call from " + caller});
  }
  while (changing_) co_await change_ended_.wait();
  changing_ = true;
  const Result<pb::Reply> reply = co_await change(std::move(request));
  changing_ = false;
  change_ended_.notify();
  co_return reply ? *reply : error_reply(reply.error());
}

Task<pb::HostStatus> HostControl::status() {
  std::vector<Task<pb::ShardStatus>> asked;
  for (ShardThread& shard : shards_) asked.push_back(shard.status());
  pb::HostStatus host;
  for (pb::ShardStatus& shard : co_await gather(std::move(asked)))
    *host.add_shards() = std::move(shard);
  for (pb::ShardStatus& shard : *host.mutable_shards()) {
    for (pb::VmStatus& vm : *shard.mutable_vms()) {
      *vm.mutable_sockets() =
          socket_paths(config_.socket_folder(), vm.spec().name()).value_or(pb::VmSockets());
    }
  }
  co_return host;
}

Task<pb::Reply> HostControl::map_vm(std::string name) {
  const std::optional<int> shard = shard_with(co_await status(), name);
  if (!shard) co_return error_reply(no_such_vm(name).error());
  const Result<pb::PageMap> map = co_await std::next(shards_.begin(), *shard)->map_vm(name);
  if (!map) co_return error_reply(map.error());
  pb::Reply reply;
  *reply.mutable_page_map() = *map;
  co_return reply;
}

Task<Result<pb::Reply>> HostControl::change(pb::Request request) {
  const pb::HostStatus now = co_await status();
  for (const pb::ShardStatus& shard : now.shards()) {
    if (shard.serving()) continue;
    co_return fail(Code::unreachable, fmt::format("{} is waiting for {}; try again when it serves",
                                                  host_name(config_.id), shard.waiting_for()));
  }
  if (request.has_add_vm()) co_return co_await add_vm(request.add_vm(), now);
  if (request.has_set_vm()) co_return co_await set_vm(request.set_vm(), now);
  co_return co_await remove_vm(request.remove_vm().name(), now);
}

Task<Result<pb::Reply>> HostControl::add_vm(pb::VmSpec spec, pb::HostStatus now) {
  const auto paths = socket_paths(config_.socket_folder(), spec.name());
  if (!paths) co_return fail(paths);
  if (shard_with(now, spec.name())) {
    co_return fail(Code::conflict,
                   fmt::format("a VM named {} already exists; choose another name", spec.name()));
  }
  const auto emptiest =
      std::ranges::min_element(now.shards(), {}, quota_sum) - now.shards().begin();
  const Result<> added = co_await std::next(shards_.begin(), emptiest)->add_vm(std::move(spec));
  if (!added) co_return fail(added);
  pb::Reply reply;
  *reply.mutable_vm_sockets() = *paths;
  co_return reply;
}

Task<Result<pb::Reply>> HostControl::remove_vm(std::string name, pb::HostStatus now) {
  const std::optional<int> shard = shard_with(now, name);
  if (!shard) co_return no_such_vm(name);
  const Result<> removed = co_await std::next(shards_.begin(), *shard)->remove_vm(std::move(name));
  if (!removed) co_return fail(removed);
  co_return pb::Reply();
}

Task<Result<pb::Reply>> HostControl::set_vm(pb::VmLimits limits, pb::HostStatus now) {
  const std::optional<int> shard = shard_with(now, limits.name());
  if (!shard) co_return no_such_vm(limits.name());
  for (const pb::VmStatus& vm : now.shards(*shard).vms()) {
    if (vm.spec().name() == limits.name() && limits.quota_bytes() == 0) {
      limits.set_quota_bytes(vm.spec().quota_bytes());
    }
  }
  const Result<> set = co_await std::next(shards_.begin(), *shard)->set_vm(std::move(limits));
  if (!set) co_return fail(set);
  co_return pb::Reply();
}

std::unexpected<Error> HostControl::no_such_vm(const std::string& name) const {
  return fail(Code::not_found, fmt::format("{} has no VM named {}", host_name(config_.id), name));
}

}  // namespace tierswap
