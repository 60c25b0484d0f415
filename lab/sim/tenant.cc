#include "sim/tenant.h"

#include "base/rare_path.h"
#include "host/pager/tuning.h"
#include "sim/violation.h"

namespace tierswap::sim {

Tenant::Tenant(World& world, pb::VmSpec spec, GuestBehavior guest_behavior,
               AllowedFailures& allowed_failures)
    : model(std::move(spec), guest_behavior.stride, allowed_failures),
      behavior(guest_behavior),
      world_(world) {}

void Tenant::attach(Loop& daemon, const VmBackends& vm) {
  front_.reset(new Front{daemon, {daemon, vm, model}});
  if (behavior.resident_pages == 0) {
    front_->disk.emplace(daemon, world_.random(), front_->space, behavior);
  } else {
    if (!front_->space.spec().is_memory()) front_->space.record_as_memory();
    front_->scope.spawn(page_guests(*front_));
  }
}

void Tenant::replace_guest() {
  if (front_) front_->guest_exits = true;
}

bool Tenant::admits(uint64_t quota_pages, uint32_t resident_pages) const {
  pb::VmSpec spec = model.spec;
  spec.set_quota_bytes(quota_pages * kPageSize);
  return behavior.resident_pages == 0 || Pager::admit(spec, model.pages.size(), resident_pages);
}

ResidentLimits Tenant::limits() const {
  return {behavior.resident_pages, behavior.min_pages, behavior.max_pages, behavior.weight};
}

bool Tenant::is_counted() const {
  return !guest_ || (front_ && front_->pager && front_->pager->status().maximum_bytes() > 0);
}

std::optional<PageNo> Tenant::unreadable_page() const {
  if (!front_ || !front_->pager) return std::nullopt;
  const pb::GuestMemoryStatus status = front_->pager->status();
  return status.has_unreadable_page() ? std::optional(status.unreadable_page()) : std::nullopt;
}

uint32_t Tenant::minimum_pages() {
  if (!guest_) return 0;
  if (is_counted()) stated_minimum_ = front_->pager->status().minimum_bytes() / kPageSize;
  return stated_minimum_;
}

void Tenant::set_limits(ResidentLimits limits, bool may_reattach) {
  const uint32_t pages = limits.entitlement;
  if (!front_ || !front_->pager || !admits(model.min_quota, pages)) return;
  if (guest_->memory()->stopped()) return;  // Its daemon would not be told.
  audit_memory();
  spdlog::debug("fault: {} may keep {} pages", model.spec.name(), pages);
  behavior.resident_pages = pages;
  behavior.min_pages = limits.minimum;
  behavior.max_pages = limits.maximum;
  behavior.weight = limits.weight;
  guest_->memory()->set_resident_limit(behavior.most_pages_held());
  apply_limits(may_reattach);
}

// Sometimes a new pager takes over instead, as when the guest attaches again.
void Tenant::apply_limits(bool may_reattach) {
  if (!front_ || !front_->pager || guest_->memory()->stopped()) return;
  if (!may_reattach || world_.random().chance(0.7)) return front_->pager->set_limits(limits());
  front_->pager.emplace(front_->daemon, front_->space.memory_backend(), *guest_->memory(),
                        limits());
}

Task<> Tenant::page_guests(Front& front) {
  for (;;) {
    if (!guest_) guest_.emplace(world_, front.daemon, model.pages.size(), behavior);
    const std::shared_ptr<Memory> memory = guest_->memory();
    memory->audit = [this] { audit_memory(); };
    if (!memory->stopped()) {
      front.pager.emplace(front.daemon, front.space.memory_backend(), *memory, limits());
    }
    while (!memory->stopped() && !std::exchange(front.guest_exits, false)) {
      const bool is_held = front.space.may_be_on_wrong_disk();
      // The pager learns of a change only at its next poll.
      if (is_held) memory->allow_excess(tuning::kMaxHeldExcessFrames + tuning::kHeldBatchPages);
      co_await front.daemon.sleep(100ms);
      if (!is_held) memory->allow_excess(0);
      const std::optional<PageNo> page = unreadable_page();
      if (page && is_held) {
        rare_path<"sim: an operator changes a VM, so that no guest waits for another disk">();
        front.space.record_as_memory();
      } else if (page && front.space.is_destroyed(*page)) {
        rare_path<"sim: an operator ends a guest that waits for a destroyed page">();
        break;
      }
    }
    // The space has been told of any loss, and has judged it.
    if (const std::optional<Error>& reason = memory->stopped()) {
      if (reason->code != Code::lost) violation("a guest is stopped: {}", reason->message);
      rare_path<"sim: a guest is stopped at a lost page">();
    }
    spdlog::debug("{} gets a new guest", model.spec.name());
    audit_memory();
    front.pager.reset();
    guest_.reset();
    Scope release;
    release.spawn(release_guest_pages(front.daemon, front.space));
    co_await front.daemon.sleep(world_.random().spread(10us, 100ms));
  }
}

}  // namespace tierswap::sim
