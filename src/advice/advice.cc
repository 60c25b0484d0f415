#include "advice/advice.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/limits.h"
#include "registry/names.h"

namespace tierswap {
namespace {

// A guest also needs vacant frames, and its working set is only an estimate. So it is given one
// part in this many more.
constexpr int64_t kWorkingSetPerMargin = 16;

// Sizes are signed here, since most sums are differences.
int64_t signed_size(uint64_t bytes) {
  return static_cast<int64_t>(std::min(bytes, 1024 * kMaxVmBytes));
}

// The VM of the guest whose hot-plugged DIMM this is, as "web@3" for "web.mem0@3".
std::string owner_of_dimm(const std::string& vm) {
  static const std::regex kDimm(R"(\.mem\d+@)");
  return std::regex_replace(vm.substr(0, 2 * kMaxVmNameLength), kDimm, "@");
}

struct Guest {
  explicit Guest(const pb::VmStatus& vm)
      : name(vm.spec().name()),
        quota(signed_size(vm.spec().quota_bytes())),
        entitled(signed_size(vm.resident_limit_bytes())),
        minimum(signed_size(vm.memory().minimum_bytes())),
        maximum(signed_size(vm.memory().maximum_bytes())),
        held(std::max(signed_size(vm.memory().held_bytes()), minimum)),
        needed(std::max(signed_size(vm.memory().working_set_bytes()), held)) {
    const int64_t working_set = signed_size(vm.memory().working_set_bytes());
    sufficient = std::clamp(working_set + working_set / kWorkingSetPerMargin, minimum, held);
    if (needed > held)
      needed =
          std::min(needed + needed / kWorkingSetPerMargin, signed_size(vm.spec().size_bytes()));
  }

  int64_t missing() const { return std::max<int64_t>(needed - held, 0); }
  void add(const Guest& dimm) {
    quota += dimm.quota;
    entitled += dimm.entitled;
    minimum += dimm.minimum;
    maximum += dimm.maximum;
    held += dimm.held;
    needed += dimm.needed;
  }

  std::string name;
  std::string moves_with = name;
  int64_t quota;
  int64_t entitled;
  int64_t minimum;
  int64_t maximum;  // Zero if its host does not say.
  int64_t held;
  int64_t needed;          // At least what it holds.
  int64_t sufficient = 0;  // While it does not stall. At most what it holds.
};

// A host that serves, as it would be after the steps so far.
struct Host {
  Host(uint32_t id, const pb::HostStatus& status) : id(id), room(signed_size(status.room_bytes())) {
    const pb::MemoryBudgetStatus& memory = status.shard().memory();
    if (status.draining()) why_closed = "draining";
    if (!status.shard().disk_fault().empty()) why_closed = "disk_failed";
    capacity = signed_size(memory.capacity_bytes());
    entitled = signed_size(memory.entitled_bytes());
    promised = signed_size(memory.promised_bytes());
    cache = signed_size(status.shard().dram().capacity_bytes());
    const int64_t granted = signed_size(memory.budget_bytes()) - signed_size(memory.owed_bytes());
    needed = std::max(budget(), granted) - cache - signed_size(memory.spare_bytes());
    const auto& all = status.shard().vms();
    const bool stalls = mean_stall(status.shard()) > memory.stall_target() ||
                        std::ranges::any_of(all, is_thrashing);
    int64_t without_loans = 0;
    int64_t sufficient = 0;
    for (const pb::VmStatus& vm : all) {
      if (vm.resident_limit_bytes() == 0) continue;
      const Guest& guest = vms.emplace_back(vm);
      if (stalls) needed += guest.missing();
      without_loans += guest.entitled;
      sufficient += guest.sufficient;
    }
    // Guests borrow whatever is free, so a loan shows a need only if they stall in spite of it.
    if (!stalls) needed = std::min({needed, without_loans, sufficient});
    needed = std::max(needed, promised);
    group_guests();
  }

  // A guest moves with its DIMMs, and they arrive as one VM.
  void group_guests() {
    std::ranges::sort(vms, {}, [](const Guest& vm) { return vm.name.size(); });
    for (Guest& vm : vms) {
      const auto owner = std::ranges::find(guests, owner_of_dimm(vm.name), &Guest::name);
      if (owner == guests.end()) {
        guests.push_back(vm);
      } else {
        owner->add(vm);
        vm.moves_with = owner->name;
      }
    }
    std::ranges::sort(guests, {}, &Guest::needed);
  }

  int64_t budget() const { return std::min(entitled, capacity); }
  int64_t headroom() const { return capacity - std::max(needed, promised); }
  bool needs_relief() const { return why_closed.empty() ? headroom() < 0 : !guests.empty(); }
  bool can_take(const Guest& guest) const {
    return why_closed.empty() && guest.needed <= headroom() && guest.quota <= room;
  }
  void count(const Guest& guest, int sign) {
    entitled += sign * guest.entitled;
    promised += sign * guest.minimum;
    needed += sign * guest.needed;
  }
  // Its guests can count only on the sum of their entitlements, however much DRAM it has. Raises
  // that sum towards `goal`, and returns the guest's new entitlement, or zero.
  uint64_t entitle(const Guest& guest, int64_t goal) {
    const int64_t more =
        std::min(std::min(goal, capacity) - entitled, guest.needed - guest.entitled);
    if (more <= guest.entitled / kWorkingSetPerMargin) return 0;
    entitled += more;
    return round_up(guest.entitled + more, kMiB);
  }

  uint32_t id;
  std::string why_closed;
  int64_t room;
  int64_t capacity = 0;
  int64_t entitled = 0;
  int64_t promised = 0;
  int64_t cache = 0;  // The DRAM tier's present share, which is not needed.
  int64_t needed = 0;
  std::vector<Guest> guests;  // Those that may still move, the smallest first.
  std::vector<Guest> vms;     // The same, with each DIMM apart.
};

Advice::Step step_for(const Guest& guest, uint32_t from, uint32_t to, uint64_t resident_bytes,
                      std::string reason) {
  Advice::Step step{guest.name, from, to, resident_bytes, std::move(reason)};
  if (guest.maximum > 0 && signed_size(resident_bytes) > guest.maximum)
    step.maximum_bytes = resident_bytes;
  // A VM that a host has added by itself carries that host's number.
  const size_t mark = guest.name.find('@');
  if (from == to) {
    step.vm_there = guest.name;
  } else if (mark != std::string::npos) {
    step.vm_there = guest.name.substr(0, mark + 1) + std::to_string(to);
  }
  return step;
}

Host* roomiest_for(const Guest& guest, std::span<Host> hosts) {
  Host* best = nullptr;
  for (Host& host : hosts) {
    if (host.can_take(guest) && (!best || host.headroom() > best->headroom())) best = &host;
  }
  return best;
}

// Moves the smallest guest that ends the shortage, or else the largest that fits anywhere.
std::optional<Advice::Step> move_one(Host& from, std::span<Host> hosts) {
  auto chosen = from.guests.end();
  for (auto guest = from.guests.begin(); guest != from.guests.end(); ++guest) {
    if (!roomiest_for(*guest, hosts)) continue;
    chosen = guest;
    if (from.why_closed.empty() && guest->needed >= -from.headroom()) break;
  }
  if (chosen == from.guests.end()) return std::nullopt;
  std::string reason = from.why_closed;
  if (reason.empty()) reason = from.promised > from.capacity ? "overpromised" : "stalling";
  const Guest guest = *chosen;
  Host& to = *roomiest_for(guest, hosts);
  from.guests.erase(chosen);
  std::erase_if(from.vms, [&](const Guest& vm) { return vm.moves_with == guest.name; });
  from.count(guest, -1);
  to.count(guest, 1);
  to.room -= guest.quota;
  // What its new neighbours can lend is only an estimate, so unused DRAM comes first.
  return step_for(guest, from.id, to.id, to.entitle(guest, to.capacity), reason);
}

// Empty if its figures can be used.
std::string why_unknown(const Result<pb::HostStatus>& status) {
  if (!status) return "silent";
  return status->shard().serving() ? "" : "waiting";
}

}  // namespace

Advice advise(const HostStatuses& statuses) {
  Advice advice;
  std::vector<Host> hosts;
  for (const auto& [id, status] : statuses) {
    Advice::Host& row = advice.hosts.emplace_back(id, why_unknown(status));
    if (!row.why_closed.empty()) continue;
    const Host& host = hosts.emplace_back(id, *status);
    row.why_closed = host.why_closed.empty() && host.room == 0 ? "full" : host.why_closed;
    row.capacity_bytes = host.capacity;
    row.promised_bytes = host.promised;
    row.needed_bytes = host.needed;
    if (row.why_closed.empty()) row.headroom_bytes = std::max<int64_t>(host.headroom(), 0);
  }
  // The worst off choose first.
  std::ranges::sort(hosts, {}, [](const Host& host) {
    return std::pair(host.why_closed.empty(), host.headroom());
  });
  for (Host& host : hosts) {
    while (host.needs_relief()) {
      const std::optional<Advice::Step> step = move_one(host, hosts);
      if (!step) break;
      advice.steps.push_back(*step);
    }
    if (host.needs_relief()) advice.unrelieved.push_back(host.id);
    std::ranges::sort(host.vms, std::greater(), &Guest::missing);
    for (const Guest& guest : host.vms) {
      if (const uint64_t resident = host.entitle(guest, host.needed + host.cache))
        advice.steps.push_back(step_for(guest, host.id, host.id, resident, "stalling"));
    }
  }
  return advice;
}

api::Json advice_json(const Advice& advice) {
  using api::Json;
  Json json = {{"headroom_bytes", 0},
               {"hosts", Json::array()},
               {"steps", Json::array()},
               {"unrelieved", Json::array()}};
  uint64_t headroom = 0;
  for (const Advice::Host& host : advice.hosts) {
    headroom += host.headroom_bytes;
    json["hosts"].push_back({{"name", host_name(host.id)},
                             {"why_closed", host.why_closed},
                             {"memory_capacity_bytes", host.capacity_bytes},
                             {"memory_promised_bytes", host.promised_bytes},
                             {"memory_needed_bytes", host.needed_bytes},
                             {"headroom_bytes", host.headroom_bytes}});
  }
  json["headroom_bytes"] = headroom;
  for (const Advice::Step& step : advice.steps) {
    json["steps"].push_back({{"vm", step.vm},
                             {"from", host_name(step.from)},
                             {"to", host_name(step.to)},
                             {"resident_limit_bytes", step.resident_bytes},
                             {"resident_max_bytes", step.maximum_bytes},
                             {"vm_there", step.vm_there},
                             {"reason", step.reason}});
  }
  for (const uint32_t id : advice.unrelieved) json["unrelieved"].push_back(host_name(id));
  return json;
}

pb::HostStatus load_in(const pb::HostStatus& status) {
  pb::HostStatus load;
  load.set_draining(status.draining());
  load.set_room_bytes(status.room_bytes());
  pb::ShardStatus& shard = *load.mutable_shard();
  shard.set_serving(status.shard().serving());
  shard.set_disk_fault(status.shard().disk_fault());
  shard.mutable_dram()->set_capacity_bytes(status.shard().dram().capacity_bytes());
  *shard.mutable_memory() = status.shard().memory();
  for (const pb::VmStatus& vm : status.shard().vms()) {
    pb::VmStatus& part = *shard.add_vms();
    *part.mutable_spec() = vm.spec();
    part.set_in_use(vm.in_use());
    part.set_recent_wait_ns(vm.recent_wait_ns());
    part.set_stall_cause(vm.stall_cause());
    part.set_resident_limit_bytes(vm.resident_limit_bytes());
    part.mutable_memory()->set_minimum_bytes(vm.memory().minimum_bytes());
    part.mutable_memory()->set_maximum_bytes(vm.memory().maximum_bytes());
    part.mutable_memory()->set_held_bytes(vm.memory().held_bytes());
    part.mutable_memory()->set_working_set_bytes(vm.memory().working_set_bytes());
  }
  return load;
}

}  // namespace tierswap
