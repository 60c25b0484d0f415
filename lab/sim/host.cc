#include "sim/host.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "format/messages.pb.h"
#include "format/remedy.h"
#include "format/segment.h"
#include "host/shard/stored_index.h"
#include "registry/registry.h"
#include "sim/violation.h"

namespace tierswap::sim {

Host::Host(World& world, ShardOptions options, uint64_t nvm_bytes)
    : Node(world, host_name(options.owner), nvm_bytes), options_(std::move(options)) {}

Host::~Host() { kill(); }

Host::Daemon::Daemon(Host& host, Machine machine)
    : loop(machine.loop),
      shard(machine, host.options_for_this_start(),
            {.on_open = [this, &host](const VmBackends& vm) { host.on_open(*this, vm); },
             .on_close = [this, &host](SwapSpace& space) { host.on_close(*this, space); },
             .on_background_change = std::bind_front(&Host::on_background_change, &host),
             .on_memory_budget =
                 [&host, number = ++host.daemons_started_](uint64_t bytes) {
                   if (number != host.daemons_started_)
                     return;  // It is a former daemon, elsewhere.

                   host.options_.memory_budget_bytes = bytes;
                   host.budget_audit.check();
                 },
             .on_demoted = std::bind_front(&Host::on_demoted, &host, std::ref(*this))},
            std::move(host.preloaded_)) {}

ShardOptions Host::options_for_this_start() const {
  ShardOptions options = options_;
  options.host_machine = {runs_on_clones ? MachineId{1} : machine_id(),
                          is_moving_ || move_may_be_forgotten,
                          BootId{std::to_underlying(machine_id()) << 32 | kernel_boots}};
  if (!runs_on_clones) options.hardware = HardwareId{std::to_underlying(machine_id())};
  options.machine_reader = [this] {
    const int64_t reserve = -MachineMemory().room_for_loans();
    const auto held = static_cast<int64_t>(budget_audit.held_pages());
    return MachineMemory{.available = reserve + lendable_pages - held};
  };
  if (runs_with_wrong_secret_) options.secret[0] ^= 1;
  return options;
}

Task<Result<>> Host::run_daemon() {
  const bool may_be_old = disk_went_back && !computer().rollback_marker.counter;
  for (auto& [name, tenant] : tenants) tenant.model.disk_may_be_old |= may_be_old;
  may_lack_last_moves_ |= may_be_old;
  // A script may swap the disk without telling the model.
  has_had_other_disk_ |= disk_went_back || is_moving_ || !computer().disk.before_last_harm().is_new;
  if (preloaded_ && !co_await preloaded_->journal.open()) preloaded_.reset();
  daemon_ = std::make_unique<Daemon>(*this, computer().machine());
  const Result<> started = co_await daemon_->shard.start();
  if (!started) co_return started;
  for (const auto& duplicate : duplicates_) {
    if (!duplicate->vms.empty() && duplicate->vms.begin()->second.disk.lease.is_held())
      violation("stale data: {} serves while its former machine takes new clients", name());
  }
  is_moving_ = disk_went_back = may_lack_last_moves_ = may_have_unrecorded_first_change = false;
  began_serving_at = computer().rollback_marker.counter.value_or(CommitCounter{});
  changed_by_duplicates.clear();
  if (std::exchange(may_have_old_vms_, false))
    std::erase_if(tenants, [this](const auto& it) { return !daemon_->vms.contains(it.first); });
  for (const auto& [name, tenant] : tenants) {
    if (!daemon_->vms.contains(name) && !retired()) violation("lost data: {} has vanished", name);
  }
  computer().disk.on_read = [this, &disk = computer().disk](uint64_t offset, uint64_t length) {
    if (serving() && &disk == &computer().disk)
      moves().on_disk_read(offset, length, disk.read_latency);
  };
  daemon_->scope->spawn(carry_out_orders());
  co_return {};
}

void Host::destroy_daemon() {
  detach_tenants();
  daemon_.reset();
  preloaded_.reset();
}

Task<Result<>> Host::reload(bool with_wrong_secret) {
  const uint32_t predecessor = daemons_started_;
  const Promise<Result<std::shared_ptr<StoredIndex>>> followed;
  daemon_->scope->spawn(follow_daemon(with_wrong_secret, followed));
  auto stored = co_await followed.future();
  if (!serving() || daemons_started_ != predecessor) co_return fail(Code::unreachable, "it ended");
  if (!stored) co_return fail(stored);
  if (with_wrong_secret) violation("wrong secret: a reload with it ends the daemon of {}", name());
  kill();
  preloaded_ = std::move(*stored);
  start();
  co_return {};
}

// It answers on the world's loop, also if it ends with the daemon.
Task<> Host::follow_daemon(bool with_wrong_secret,
                           Promise<Result<std::shared_ptr<StoredIndex>>> followed) {
  Result<std::shared_ptr<StoredIndex>> result;
  const Deferred answer([&] { world_.loop.post([followed, result] { followed.set(result); }); });
  co_await computer().process.yield();
  ShardOptions options = options_for_this_start();
  if (with_wrong_secret) options.secret[0] ^= 1;
  const auto stored = std::make_shared<StoredIndex>(computer().machine(), options);
  const Result<> caught_up = co_await stored->follow(options.secret);
  if (!caught_up) {
    result = fail(caught_up);
    co_return;
  }
  result = stored;
  // The daemon commits on until the signal reaches it.
  co_await computer().process.sleep(world_.random().spread(10us, 500ms));
}

void Host::detach_tenants() {
  for (auto& [name, tenant] : tenants) tenant.detach();
  for (const std::string& name : unwanted_) tenants.erase(name);
}

void Host::on_machine_lost() {
  if (share_of_new_boot_ids > 0 && world_.random().chance(share_of_new_boot_ids)) ++kernel_boots;
  for (auto& [name, tenant] : tenants) tenant.forget_guest();
}

void Host::on_open(Daemon& daemon, const VmBackends& vm) {
  if (&daemon != daemon_.get()) return;
  const SwapSpace& space = vm.space();
  const std::string& name = space.spec().name();
  const VmId id{space.spec().id()};
  // A removal whose answer was lost shows only in the name's next use.
  const bool is_replaced = tenants.contains(name) && tenants.at(name).model.id() != id;
  if (may_have_old_vms_ && (removed_.erase(id) > 0 || is_replaced)) {
    rare_path<"sim: a removed VM is back, as an order has warned">();
    tenants.erase(name);
  }
  if (removed_.contains(id)) violation("{} is back after its removal", name);
  daemon.vms.emplace(name, vm);
  if (const auto tenant = tenants.find(name); tenant != tenants.end()) {
    if (tenant->second.model.id() != id) violation("wrong data: {} is another VM now", name);
    if (VmModel& model = tenant->second.model; may_have_old_vms_) {
      model.min_quota = std::min(model.min_quota, space.spec().quota_bytes() / kPageSize);
      model.max_quota = std::max(model.max_quota, space.spec().quota_bytes() / kPageSize);
    }
    // A memory guest may then exceed its limit, and waits for a lost page.
    if (tenant->second.behavior.resident_pages > 0 && vm.memory.cache.may_be_on_wrong_disk() &&
        !has_had_other_disk_)
      violation("lost data: {} has recovered, though it never had another disk", this->name());
    tenant->second.attach(daemon.loop, vm);
  } else {
    unwanted_.insert(name);
  }
}

void Host::on_close(Daemon& daemon, SwapSpace& space) {
  if (&daemon != daemon_.get()) return daemon.scope.reset();
  const std::string& name = space.spec().name();
  if (!unwanted_.contains(name)) violation("lost data: {} is closed unasked", name);
  daemon.vms.erase(name);
  tenants.erase(name);
}

// A promotion, or the dropping of a copy that the guest has, first takes the page out of the
// catalog. Only a read gives the host a reason for either. Any page may be taken back to make way
// for another host.
void Host::on_background_change(VmId vm, PageNo page, BackgroundChange kind) {
  const bool makes_way = kind == BackgroundChange::taken_back && allowed_failures.may_take_back();
  for (auto& [name, tenant] : tenants) {
    if (tenant.model.id() != vm) continue;
    VmModel::Page& model = tenant.model.pages.at(page / tenant.model.stride);
    if (!model.was_read && !makes_way) return;
    if (kind == BackgroundChange::promotion) model.promoted_at = world_.now();
    model.settled_in_pool = false;
    ++model.changes;
  }
}

// From here on the page counts as in the pool, so it must outlast the host's disk.
void Host::on_demoted(Daemon& daemon, VmId vm, PageNo page, Serial segment, uint32_t slot) {
  if (&daemon != daemon_.get()) return;
  for (auto& [name, tenant] : tenants) {
    if (tenant.model.id() != vm) continue;
    if (!catalogs().is_listed(segment, slot))
      violation("lost data: {} page {} leaves local NVM before a catalog lists it", name, page);
    VmModel::Page& model = tenant.model.pages.at(page / tenant.model.stride);
    model.promoted_at = Time::min();
    if (!model.is_changing()) model.settled_in_pool = true;
  }
}

// A disk that lacks only moves which no other machine has recorded is rightly taken for current:
// see journal/694. The pages of those moves are local again from the host's first catalog on.
void Host::on_request_while_starting(ByteView message) {
  pb::Request request;
  if (!may_lack_last_moves_ ||
      !request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !request.record_ledger().has_catalog()) {
    return;
  }
  for (auto& [name, tenant] : tenants) {
    VmModel& vm = tenant.model;
    for (PageNo page = 0; page < vm.pages.size(); ++page) {
      if (vm.pages[page].settled_in_pool && shard().location_of(vm.id(), vm.in_vm(page)).is_local())
        vm.pages[page].settled_in_pool = false;
    }
  }
}

Result<> Host::discard_pages() { return accept_losses(pb::DISCARD_PAGES); }

Result<> Host::accept_losses(pb::Remedy order) {
  for (auto& [name, tenant] : tenants) {
    for (VmModel::Page& page : tenant.model.pages) page.mark_may_be_lost();
  }
  may_have_old_vms_ |= cost_of(shard().status(), order).value_or("").contains("VMs");
  return shard().override_start(order);
}

static uint64_t max_bytes_of(const PageModel& page) {
  return page.max_bytes() > 0 ? record_bytes(page.max_bytes()) + sizeof(SlotSummary) : 0;
}

uint64_t Host::max_bytes_stored() const {
  uint64_t stored = 0;
  for (const auto& [name, tenant] : tenants) {
    for (const PageModel& page : tenant.model.pages) stored += max_bytes_of(page);
  }
  return stored;
}

uint64_t Host::max_bytes_in_pool() {
  uint64_t stored = 0;
  for (const auto& [name, tenant] : tenants) {
    const VmModel& vm = tenant.model;
    for (PageNo page = 0; page < vm.pages.size(); ++page) {
      if (shard().location_of(vm.id(), vm.in_vm(page)).in_pool())
        stored += max_bytes_of(vm.pages[page]);
    }
  }
  return stored;
}

void Host::order_vm(pb::VmSpec spec, GuestBehavior behavior) {
  orders_.emplace_back(std::move(spec), behavior);
}

void Host::set_memory_cap(uint64_t bytes) {
  spdlog::debug("fault: {} gets a memory cap of {} pages", name(), bytes / kPageSize);
  budget_audit.check();
  options_.memory_cap_bytes = bytes;
  if (daemon_) daemon_->shard.set_memory_cap(bytes);
}

Task<> Host::carry_out_orders() {
  for (;; co_await daemon_->loop.sleep(100ms)) {
    for (const std::string& name : std::set(unwanted_)) co_await remove_vm(name);
    while (!orders_.empty()) {
      auto [spec, behavior] = std::move(orders_.front());
      orders_.pop_front();
      co_await add_vm(std::move(spec), behavior);
    }
    for (const auto& [name, pages] : std::map(quotas_)) {
      co_await set_quota(name, pages);
      quotas_.erase(name);
    }
  }
}

Task<> Host::add_vm(pb::VmSpec spec, GuestBehavior behavior) {
  const std::string name = spec.name();
  unwanted_.insert(name);
  const Result<> added = co_await daemon_->shard.add_vm(spec);
  spdlog::debug("adds {}, of {} pages, quota {}, resident {}: {}", name,
                spec.size_bytes() / kPageSize, spec.quota_bytes() / kPageSize,
                behavior.resident_pages, added ? "done" : added.error().message);
  if (!added) co_return;
  unwanted_.erase(name);
  const VmBackends& opened = daemon_->vms.at(name);
  Tenant& tenant =
      tenants.try_emplace(name, world_, opened.space().spec(), behavior, allowed_failures)
          .first->second;
  tenant.model.on_access = [this, vm = tenant.model.id()](PageNo page, Access access) {
    moves().on_access(vm, page, access);
  };
  tenant.audit_memory = [this] { budget_audit.check(); };
  tenant.attach(daemon_->loop, opened);
}

Task<> Host::remove_vm(std::string name) {
  const auto open = daemon_->vms.find(name);
  const VmId id{open == daemon_->vms.end() ? 0 : open->second.space().spec().id()};
  const Result<> removed = co_await daemon_->shard.remove_vm(name);
  spdlog::debug("removes {}: {}", name, removed ? "done" : removed.error().message);
  if (!removed && !failed_with(removed, Code::not_found)) co_return;
  if (daemon_->vms.contains(name)) violation("{} is still open after its removal", name);
  unwanted_.erase(name);
  quotas_.erase(name);
  if (removed) removed_.insert(id);
}

Task<> Host::set_quota(std::string name, uint64_t pages) {
  const auto found = tenants.find(name);
  if (found == tenants.end() || !found->second.admits_quota(pages)) co_return;
  Tenant& tenant = found->second;
  const pb::VmSpec& spec = tenant.space()->spec();
  const uint64_t before = spec.quota_bytes() / kPageSize;
  if (pages == before) co_return;

  tenant.model.min_quota = std::min(tenant.model.min_quota, pages);
  tenant.model.max_quota = std::max(tenant.model.max_quota, pages);
  const Result<> set = co_await daemon_->shard.set_quota(name, pages * kPageSize);
  spdlog::debug("gives {} a quota of {}: {}", name, pages, set ? "done" : set.error().message);
  if (spec.quota_bytes() / kPageSize != (set ? pages : before)) {
    violation("the quota of {} is not what its operator was told", name);
  }
  if (!set) co_return;
  rare_path<"sim: a quota is changed">();
  tenant.model.min_quota = tenant.model.max_quota = pages;
  tenant.apply_limits();
}

Computer& Host::leave_duplicate() {
  Computer& old = computer();
  old.process.pause();
  detach_tenants();
  Daemon& left = *duplicates_.emplace_back(std::move(daemon_));
  left.scope.emplace();
  for (const auto& [name, vm] : left.vms) {
    for (int i = 0; i < 8; ++i) left.scope->spawn(write_as_duplicate(left.loop, vm.space()));
  }
  move_to_new_computer();
  is_moving_ = true;
  computer().disk.restore(old.disk.durable());
  return old;
}

void Host::silence_duplicates() {
  for (const auto& duplicate : duplicates_) duplicate->scope.reset();
}

void Host::forget_duplicates() { duplicates_.clear(); }

// The model knows nothing of these changes, so it objects if the successor shows any of them.
Task<> Host::write_as_duplicate(Loop& loop, SwapSpace& space) {
  Random& random = world_.random();
  const uint32_t pages = space.spec().size_bytes() / kPageSize;
  const auto changing = [&](PageRange range) {
    if (!serving()) changed_by_duplicates.emplace(VmId{space.spec().id()}, range);
    return range;
  };
  for (int i = 0; i < 20; ++i) {
    co_await loop.sleep(random.spread(10us, 10ms));
    const PageNo page = random.below(pages);
    if (random.chance(0.2)) {
      std::ignore =
          co_await space.free(changing({page, std::min(64U, pages - page)}), loop.now() + 100ms);
    } else {
      changing({page, 1});
      std::ignore = co_await space.swap_out(page, pack(contents_of(draw_content(random, 1))),
                                            loop.now() + 100ms);
    }
  }
  std::ignore =
      co_await space.free(changing({0, pages}), loop.now() + 3s);  // This empties its segments.
}

}  // namespace tierswap::sim
