#include "sim/tenant.h"

#include "base/rare_path.h"
#include "sim/violation.h"

namespace tierswap::sim {

Tenant::Tenant(World& world, pb::VmSpec spec, Habits guest_habits, Excuses& excuses)
    : model(std::move(spec), excuses), habits(guest_habits), world_(world) {}

void Tenant::attach(Loop& daemon, SwapSpace& space) {
  front_.reset(new Front{daemon, {daemon, space, model}});
  if (habits.resident_pages == 0) {
    front_->disk.emplace(daemon, world_.random(), front_->space, habits);
  } else {
    front_->scope.spawn(page_guests(*front_));
  }
}

void Tenant::replace_guest() {
  if (front_) front_->guest_exits = true;
}

Task<> Tenant::page_guests(Front& front) {
  for (;;) {
    if (!guest_) guest_.emplace(world_, front.daemon, model.pages.size(), habits);
    const std::shared_ptr<Memory> memory = guest_->memory();
    if (!memory->stopped()) {
      front.pager.emplace(front.daemon, front.space, memory, habits.resident_pages);
    }
    while (!memory->stopped() && !std::exchange(front.guest_exits, false)) {
      co_await front.daemon.sleep(100ms);
    }
    // The space has been told of any loss, and has judged it.
    if (const std::optional<Error>& reason = memory->stopped()) {
      if (reason->code != Code::lost) violation("a guest is stopped: {}", reason->message);
      rare_path<"sim: a guest is stopped at a lost page">();
    }
    spdlog::debug("{} gets a new guest", model.spec.name());
    front.pager.reset();
    guest_.reset();
    Scope release;
    release.spawn(release_guest_pages(front.daemon, front.space));
    co_await front.daemon.sleep(world_.random().spread(10us, 100ms));
  }
}

}  // namespace tierswap::sim
