#include "host/daemon/unpaged_demand.h"

#include <spdlog/spdlog.h>

#include "base/limits.h"
#include "base/size.h"
#include "host/daemon/tuning.h"
#include "io/on_worker.h"
#include "launch/client.h"
#include "launch/tuning.h"

namespace tierswap {
namespace {

// If the next measurement takes longer, as when a QEMU hangs in the kernel, nothing new is lent.
constexpr Duration kMeasurementLife = 5s;

}  // namespace

// It blocks, and leaves out those that have ended.
Result<UnpagedDemand::Guests> UnpagedDemand::measure_again(const Guests& guests) {
  Guests measured;
  for (auto [pid, guest] : guests) {
    Result<UntouchedRam> ram = measure_unpaged_ram(pid, guest.announced_bytes, guest.known);
    if (failed_with(ram, Code::not_found)) continue;
    if (!ram) return fail(ram);
    guest.ram = std::move(*ram);
    measured[pid] = std::move(guest);
  }
  return measured;
}

UnpagedDemand::UnpagedDemand(Loop& loop, QemuCensus& census) : loop_(loop), census_(census) {
  publish();
  tasks_.spawn(follow_loop());
}

void UnpagedDemand::announce(const ClientProcess& launcher, uint64_t ram_bytes) {
  if (!launcher.is_visible()) return;  // Nothing would show its end.
  const auto known = starts_.find(launcher.id);
  if (known != starts_.end() && known->second.launcher.is_same(launcher)) return;
  const UntouchedRam at_least{.pages = static_cast<int64_t>(ram_bytes / kPageSize)};
  KnownBindings none;
  const UntouchedRam ram = measure_unpaged_ram(launcher.id, ram_bytes, none).value_or(at_least);
  starts_.insert_or_assign(launcher.id, Start{launcher, ram_bytes, ram, loop_.now()});
  measured_.erase(launcher.id);
  publish();
}

// A shard that does not serve cannot say what it has lent, and takes nothing back.
Result<> UnpagedDemand::check_repaid(const ClientProcess& launcher, const pb::ShardStatus& shard) {
  const auto found = starts_.find(launcher.id);
  if (found == starts_.end()) return {};
  Start& start = found->second;
  const uint64_t owed = shard.serving() ? shard.memory().owed_bytes() : UINT64_MAX;
  const uint64_t awaited = shard.serving() ? owed + bytes_to_move_for(start, shard) : owed;
  if (awaited == 0) return {};
  if (awaited < start.least_owed_bytes) {
    start.least_owed_bytes = awaited;
    start.last_progress = loop_.now();
  }
  const bool has_stalled = loop_.now() >= start.last_progress + tuning::kRepaymentPatience;
  if ((has_stalled || !shard.serving()) && (owed == 0 || fits_as_it_is(start))) return {};
  if (!has_stalled) return fail(Code::unreachable, launch::kIsTakingBackLoans);
  const std::string why = shard.serving() ? fmt::format("they still owe {}", format_size(owed))
                                          : "its daemon is waiting for " + shard.waiting_for();
  return fail(Code::no_space, launch::lacks_room_for(start.ram_bytes, why));
}

// At most, for its NUMA nodes to have room.
uint64_t UnpagedDemand::bytes_to_move_for(const Start& start, const pb::ShardStatus& shard) const {
  const auto is_paged = [](const pb::VmStatus& vm) { return vm.resident_limit_bytes() > 0; };
  if (start.at_first.bindings.empty() || std::ranges::none_of(shard.vms(), is_paged)) return 0;
  const Result<MachineMemory> machine = read_room_of_machine(census_.socket_folder());
  return machine ? machine->missing_on_nodes * kPageSize : start.ram_bytes;
}

bool UnpagedDemand::fits_as_it_is(const Start& start) const {
  const auto machine = read_room_of_machine(census_.socket_folder());
  const auto cgroups = read_room_of_cgroups(start.launcher.id, census_.socket_folder());
  const auto has_room = [&](const Enclosure& one) {
    return one.used + start.at_first.pages <= one.limit;
  };
  return machine && start.at_first.pages <= machine->room() &&
         (start.at_first.bindings.empty() || machine->missing_on_nodes == 0) && cgroups &&
         std::ranges::all_of(*cgroups, has_room);
}

void UnpagedDemand::publish() const {
  std::vector<UntouchedRam> guests;
  guests.reserve(measured_.size() + starts_.size());
  for (const auto& [pid, guest] : measured_) guests.push_back(guest.ram);
  for (const auto& [pid, start] : starts_) {
    if (!measured_.contains(pid)) guests.push_back(start.at_first);
  }
  publish_awaited_ram(std::move(guests), expiry_);
}

// A launcher that has daemonized is dropped only with a census that began after its end, and so has
// its QEMU.
Task<Result<>> UnpagedDemand::measure_all() {
  std::map<pid_t, Start> ended = starts_;
  std::erase_if(ended, [](const auto& each) { return each.second.launcher.may_be_alive(); });
  const Result<std::vector<Qemu>> qemus = co_await census_.take();
  if (!qemus) co_return fail(qemus);
  Guests guests;
  for (const auto& [pid, start] : starts_) {
    if (!ended.contains(pid)) guests[pid].announced_bytes = start.ram_bytes;
  }
  for (const Qemu& qemu : *qemus) {
    if (qemu.memory_socket.empty()) guests.try_emplace(qemu.pid);
  }
  for (auto& [pid, guest] : guests) {
    if (const auto last = measured_.find(pid); last != measured_.end())
      guest.known = last->second.known;
  }
  auto measured = co_await on_worker(loop_, std::bind_front(measure_again, std::move(guests)));
  if (!measured) co_return fail(measured);
  measured_ = std::move(*measured);
  for (const auto& [pid, start] : ended) {
    if (starts_.at(pid).launcher.is_same(start.launcher)) starts_.erase(pid);
  }
  co_return {};
}

Task<> UnpagedDemand::follow_loop() {
  for (bool has_failed = false;;) {
    const Result<> measured = co_await measure_all();
    if (!std::exchange(has_failed, !measured) && !measured)
      spdlog::warn("no more memory is lent for now: {}", measured.error().message);
    expiry_ = measured ? loop_.now() + kMeasurementLife : Time::min();
    publish();
    co_await loop_.sleep(tuning::kUnpagedDemandInterval);
  }
}

}  // namespace tierswap
