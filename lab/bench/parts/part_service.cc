#include "bench/parts/part_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "admin/setup/cluster_folder.h"
#include "bench/start_time.h"
#include "daemon/files.h"

namespace tierswap {
namespace {

bool reaches(const ClusterView& view, uint32_t pool_nodes) {
  for (const auto& [id, host] : view.hosts) {
    if (std::cmp_less(host->shard().reachable_pool_nodes_size(), pool_nodes)) return false;
  }
  return true;
}

}  // namespace

PartService::PartService(ServiceContext context, PartOptions options, GuestKind kind)
    : context_(std::move(context)),
      options_(std::move(options)),
      kind_(kind),
      start_(on_own_clock(options_.start_at)) {}

Result<> PartService::connect(uint32_t pool_nodes) {
  if (options_.name != kPoolPart) {
    const uint32_t id = std::stoul(options_.name.substr(kHostRole.name.size() + 1));
    auto host = read_config<HostConfig>(ClusterFolder(options_.cluster).config_file(kHostRole, id));
    if (!host) return fail(host);
    host_ = std::move(*host);
    if (host_->sharing != context_.scenario.cluster.sharing) {
      return fail(
          Code::invalid,
          fmt::format(
              "{} has `sharing = \"{}\"`; give `bench init` and every part the same --limits",
              options_.name, host_->sharing));
    }
  }
  auto admin = Admin::open(options_.cluster, [this](const std::string& node) {
    return host_ ? node == options_.name : !node.starts_with(kHostRole.name);
  });
  if (!admin) return fail(admin);
  admin_ = std::move(*admin);
  observer_ = std::make_unique<Observer>(*admin_, context_.scenario);

  for (;; std::this_thread::sleep_for(100ms)) {
    const ClusterView view = admin_->view();
    std::vector<std::string> awaited = not_ready(view);
    if (awaited.empty() && !reaches(view, pool_nodes)) awaited = {"the pool"};
    if (awaited.empty()) {
      vms_found_ = vms_in(view);
      return {};
    }
    if (!context_.progress("waiting for " + awaited[0])) return interrupted();
  }
}

Result<> PartService::admit_guests() {
  auto admitted = admit(*admin_, context_.scenario, context_.guests);
  if (!admitted) return fail(admitted);
  admission_ = std::move(*admitted);
  return {};
}

Result<> PartService::find_guests() {
  for (const GuestSpec& guest : context_.guests) {
    const auto vm = std::ranges::find(vms_found_, guest.name(), &PlacedVm::name);
    if (vm == vms_found_.end()) {
      return fail(Code::lost, fmt::format("{} has forgotten {}", options_.name, guest.name()));
    }
    admission_.sockets.push_back(vm->status.sockets());
  }
  observer_->sample(Observer::kLongTimeout);
  return {};
}

void PartService::remove_guests() {
  for (const GuestSpec& guest : context_.guests) {
    pb::RemoveVm request;
    request.set_name(guest.name());
    request.set_force(true);  // After a failed run, its guests may still be attached.
    if (!admin_->remove_vm(request)) return;
  }
}

std::string PartService::disk_of(const GuestSpec& guest) const {
  return nbd_uri(guest.name(), admission_.sockets[guest.index].nbd());
}

Result<std::unique_ptr<Ram>> PartService::attach(const GuestSpec& guest, const Contents& contents,
                                                 Recorder& recorder) const {
  return attach_guest(kind_, admission_.sockets[guest.index], guest, contents, recorder);
}

Result<> PartService::adopt(const GuestSpec& guest, pid_t process) {
  if (kind_ != GuestKind::nbd) observer_->add_paged_guest(guest, process);
  return {};
}

Result<> PartService::prepare_for(RunClock::Stage stage) {
  find_daemon();
  if (stage == RunClock::Stage::warming_up) return await_start();
  // A node that a fault has silenced must not hold this machine's clock behind the others'.
  const bool measures = stage == RunClock::Stage::measuring;
  const Counters totals =
      observer_->sample(measures ? Observer::kShortTimeout : Observer::kLongTimeout);
  measured_ = measures ? totals : totals.since(measured_);
  return {};
}

Result<> PartService::await_start() {
  const Result<> started =
      sleep_until_start(start_, options_.cue, options_.name, context_.progress);
  if (started) observer_->start_sampling();
  return started;
}

void PartService::find_daemon() {
  const pid_t daemon = host_ ? lock_holder(node_lock(host_->runtime)) : 0;
  if (std::exchange(daemon_, daemon) != daemon) observer_->set_process(options_.name, daemon);
}

ServiceRecord PartService::finish() {
  ServiceRecord record = observer_->finish();
  record.measured = measured_;
  record.admission = admission_.took;
  record.overbook = host_ ? host_->overbook : 1;
  return record;
}

}  // namespace tierswap
