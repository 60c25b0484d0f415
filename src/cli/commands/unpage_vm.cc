#include "cli/commands/unpage_vm.h"

#include <fmt/core.h>

#include <thread>

namespace tierswap {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
// The order is repeated when it has made no progress for this long, since a daemon up to 0.3.0
// forgets it at a restart. The command fails once that has happened so many times in a row.
constexpr Duration kPatience = 5s;
constexpr int kMaxOrders = 6;

// Nothing if the host does not say. A VM that has been removed is not in use.
std::optional<pb::VmStatus> vm_in(const Result<pb::HostStatus>& now, uint64_t id) {
  if (!now || !now->shard().serving()) return std::nullopt;
  for (const pb::VmStatus& vm : now->shard().vms()) {
    if (vm.spec().id() == id) return vm;
  }
  return pb::VmStatus();
}

// A guest that is stopped leaves its VM only once it runs again.
bool is_unpaged(const std::optional<pb::VmStatus>& vm) {
  return vm && (!vm->in_use() || vm->memory().is_released());
}

}  // namespace

Result<> unpage_vm(Admin& admin, const std::string& name, uint64_t id) {
  const Result<pb::VmSpec> spec = admin.find_vm(name, id);
  if (!spec) return fail(spec);
  pb::VmLimits order;
  order.set_name(name);
  order.set_id(spec->id());
  order.set_unpage(true);
  const Result<uint32_t> host = admin.set_vm(order);
  if (!host) return fail(host);

  uint64_t most_held = 0;
  uint64_t least_of_others = UINT64_MAX;  // They may first have to repay their loans.
  Time repeat_at = Clock::now() + kPatience;
  for (int orders = 1; orders <= kMaxOrders; std::this_thread::sleep_for(kPollInterval)) {
    const Result<pb::HostStatus> now = admin.status_of(*host);
    const std::optional<pb::VmStatus> vm = vm_in(now, spec->id());
    if (vm && !vm->in_use()) return {};
    const uint64_t held = vm ? vm->memory().held_bytes() : 0;
    const uint64_t of_others = vm ? now->shard().memory().held_bytes() - held : UINT64_MAX;
    if (held > most_held || of_others < least_of_others) {
      most_held = std::max(most_held, held);
      least_of_others = std::min(least_of_others, of_others);
      repeat_at = Clock::now() + kPatience;
      orders = 1;
    }
    if (Clock::now() < repeat_at) continue;
    if (is_unpaged(vm)) return {};
    std::ignore = admin.set_vm(order);
    repeat_at = Clock::now() + kPatience;
    ++orders;
  }
  order.set_unpage(false);
  const Result<uint32_t> called_off = admin.set_vm(order);
  if (is_unpaged(vm_in(admin.status_of(*host), spec->id()))) return {};
  if (!called_off) {
    return fail(
        Code::unreachable,
        fmt::format("{} is not known to have all of its pages back, and the order could not "
                    "be called off ({}). So it keeps its whole RAM reserved until they are "
                    "back, or until `tierswap vm set --resident`; see `tierswap status`",
                    name, called_off.error().message));
  }
  return fail(Code::unreachable,
              fmt::format("some pages of {} do not come back, or others do not repay its memory, "
                          "so it is still paged; see `tierswap "
                          "status`, and then try again",
                          name));
}

}  // namespace tierswap
