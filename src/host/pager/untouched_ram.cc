#include "host/pager/untouched_ram.h"

#include <cmath>
#include <mutex>

#include "host/pager/guest_cpuset.h"
#include "host/pager/released_ram.h"
#include "host/swap/cgroups.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

struct Guests {
  std::vector<UntouchedRam> all;
  bool is_complete = true;
};

struct Published {
  std::mutex mutex;
  std::vector<UntouchedRam> guests;
  Time expiry = Time::max();
};

Published& published() {
  static Published state;
  return state;
}

fs::path folder_of(pid_t process) { return "/proc/" + std::to_string(process); }

// Call it before reading what is in use, so that a page that is touched meanwhile counts twice, and
// not never.
Result<Guests> find_unpaged_guests(const fs::path& socket_folder) {
  std::unique_lock lock(published().mutex);
  Guests guests{published().guests, std::chrono::steady_clock::now() < published().expiry};
  lock.unlock();
  const Result<std::vector<ReleasedRam>> released = find_released_ram(socket_folder);
  if (!released) return fail(released);
  for (const ReleasedRam& ram : *released) {
    const Result<fs::path> cgroup = memory_cgroup_of(ram.process);
    if (failed_with(cgroup, Code::io)) return fail(cgroup);
    const Result<NodeSet> nodes = confining_cpuset_of(folder_of(ram.process));
    if (failed_with(nodes, Code::io)) return fail(nodes);
    UntouchedRam guest{ram.untouched_pages, true, cgroup.value_or(fs::path())};
    if (nodes && nodes->any()) guest.bindings.push_back({*nodes, guest.pages});
    guests.all.push_back(std::move(guest));
  }
  return guests;
}

Result<NodeMemories> read_charged_nodes(const Guests& guests) {
  Result<NodeMemories> nodes = read_allowed_nodes();
  if (nodes) charge_to_nodes(guests.all, *nodes);
  return nodes;
}

bool lies_within(const fs::path& cgroup, const fs::path& ancestor) {
  return std::ranges::mismatch(ancestor, cgroup).in1 == ancestor.end();
}

}  // namespace

void publish_awaited_ram(std::vector<UntouchedRam> guests, Time expiry) {
  const std::scoped_lock lock(published().mutex);
  published().guests.swap(guests);
  published().expiry = expiry;
}

void charge_to_nodes(std::span<const UntouchedRam> guests, NodeMemories& nodes) {
  for (const UntouchedRam& guest : guests) {
    for (const auto& [bound, pages] : guest.bindings) {
      const auto weight = [&](const auto& node) {
        return bound[node.first] ? static_cast<double>(node.second.available + 1) : 0;
      };
      double all_weights = 0;
      for (const auto& node : nodes) all_weights += weight(node);
      for (auto& node : nodes) {
        const double part = weight(node) > 0 ? weight(node) / all_weights : 0;
        node.second.awaited += std::llround(static_cast<double>(pages) * part);
      }
    }
  }
}

Result<MachineMemory> read_room_of_machine(const fs::path& socket_folder) {
  const Result<Guests> guests = find_unpaged_guests(socket_folder);
  if (!guests) return fail(guests);
  Result<MachineMemory> machine = read_machine_memory();
  if (!machine) return machine;
  machine->is_complete = guests->is_complete;
  bool is_any_bound = false;
  for (const UntouchedRam& guest : guests->all) {
    (guest.is_promised ? machine->promised : machine->awaited) += guest.pages;
    is_any_bound |= !guest.bindings.empty();
  }
  Result<NodeMemories> nodes = is_any_bound ? read_charged_nodes(*guests) : NodeMemories();
  if (!nodes) return fail(nodes);
  for (const auto& [node, memory] : *nodes) {
    if (memory.awaited > 0)
      machine->missing_on_nodes += std::max<int64_t>(memory.awaited - memory.room(), 0);
  }
  NodeRoom::set_aside(std::move(*nodes));
  return machine;
}

Result<std::vector<Enclosure>> read_room_of_cgroups(pid_t process, const fs::path& socket_folder) {
  Result<std::vector<Enclosure>> cgroups = cgroup_limits_of(process);
  if (failed_with(cgroups, Code::not_found)) return {};
  if (!cgroups || cgroups->empty()) return cgroups;
  const Result<Guests> guests = find_unpaged_guests(socket_folder);
  if (!guests) return fail(guests);
  if (!guests->all.empty()) cgroups = cgroup_limits_of(process);
  if (!cgroups) return cgroups;
  for (Enclosure& cgroup : *cgroups) {
    cgroup.is_complete = guests->is_complete;
    cgroup.limit_for_loans = cgroup.limit;
    for (const UntouchedRam& guest : guests->all) {
      if (!lies_within(guest.cgroup, cgroup.name)) continue;
      guest.is_promised ? cgroup.used += guest.pages : cgroup.limit_for_loans -= guest.pages;
    }
  }
  return cgroups;
}

Result<int64_t> read_room_of_cpuset(pid_t process, const fs::path& socket_folder) {
  const Result<NodeSet> confining = confining_cpuset_of(folder_of(process));
  if (failed_with(confining, Code::io)) return fail(confining);
  if (!confining || confining->none()) return INT64_MAX;
  const Result<Guests> guests = find_unpaged_guests(socket_folder);
  const Result<NodeMemories> nodes = guests ? read_charged_nodes(*guests) : fail(guests);
  if (!nodes) return fail(nodes);
  int64_t pages = 0;
  for (const auto& [node, memory] : *nodes) {
    if ((*confining)[node]) pages += std::max<int64_t>(memory.room() - memory.awaited, 0);
  }
  return pages;
}

}  // namespace tierswap
