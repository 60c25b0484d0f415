#include "bench/local/cluster_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/drive/steady_drives.h"
#include "bench/faults/disk_operator.h"
#include "bench/faults/fault_injector.h"
#include "bench/local/storm_meter.h"
#include "bench/pool_cores.h"
#include "bench/thread_meter.h"
#include "cli/cluster/node_process.h"
#include "registry/names.h"

namespace tierswap {
namespace {

// A pool node that is killed loses at most this much of its threads' time.
constexpr Duration kThreadSampleInterval = 500ms;

class ClusterService final : public Service {
 public:
  ClusterService(ServiceContext context, ClusterPlan plan, GuestKind kind, DriveOptions drives)
      : context_(std::move(context)), kind_(kind), drive_options_(drives), plan_(std::move(plan)) {}

  Result<> start() {
    Result<> done = create_network();
    if (done) done = create_drives();
    if (done) done = start_nodes();
    if (done) done = admit_guests();
    return done ? start_observing() : done;
  }

  Result<std::unique_ptr<Ram>> attach(const GuestSpec& guest, const Contents& contents,
                                      Recorder& recorder) const override {
    return attach_guest(kind_, admission_.sockets[guest.index], guest, contents, recorder);
  }

  Result<> adopt(const GuestSpec& guest, pid_t process) override {
    if (kind_ != GuestKind::nbd) observer_->add_paged_guest(guest, process);
    return {};
  }

  Result<> prepare_for(RunClock::Stage stage) override {
    if (stage == RunClock::Stage::verifying) sample_pool_threads();
    const Counters totals = observer_->sample(Observer::kLongTimeout);
    if (stage == RunClock::Stage::warming_up) observer_->start_sampling();
    if (stage == RunClock::Stage::warming_up &&
        std::ranges::any_of(faults(), &PlannedFault::loses_disk)) {
      auto admin = Admin::open(directory());
      if (!admin) return fail(admin);
      operator_ = give_up_lost_disks(std::move(*admin));
    }
    if (stage == RunClock::Stage::measuring) {
      measured_ = totals;
      drives_.limit_pool(static_cast<double>(drive_options_.pool_rate));
      sample_pool_threads();
    }
    if (stage != RunClock::Stage::verifying) return {};
    measured_ = totals.since(measured_);
    drives_.limit_pool(0);
    return injector_->end_all();
  }

  Result<> poll(const RunClock& clock) override {
    if (const auto dead = cluster_->reap(); !dead.empty()) {
      return fail(Code::io, fmt::format("{} has stopped by itself (--keep keeps its log): {}",
                                        dead[0], last_log_line(*cluster_->find(dead[0]))));
    }
    const Time now = real_now();
    if (now < clock.origin() || now >= clock.end()) return {};
    if (now >= next_thread_sample_) sample_pool_threads();
    return injector_->act(clock.scenario_time(now));
  }

  void mark_storm() override {
    if (storm_meter_) {
      storm_load_ = storm_meter_->finish();
    } else {
      storm_meter_.emplace(*cluster_, drives_, context_.directory);
    }
  }

  ServiceRecord finish() override {
    operator_ = {};
    ServiceRecord record = observer_->finish();
    injector_->add_to(record);
    record.measured = measured_;
    record.busiest_pool_thread = pool_threads_.busiest();
    record.storm_load = storm_load_;
    record.admission = admission_.took;
    record.overbook = plan_.overbook;
    return record;
  }

 private:
  const std::vector<PlannedFault>& faults() const { return context_.scenario.faults; }
  std::filesystem::path directory() const { return context_.directory / "cluster"; }

  Result<> create_network() {
    if (std::ranges::count(faults(), PlannedFault::Kind::cut, &PlannedFault::kind) == 0) return {};
    auto network = PartitionNetwork::create(node_names(plan_));
    if (!network) return fail(network);
    network_ = std::make_unique<PartitionNetwork>(std::move(*network));
    plan_.ip_of = [this](const std::string& node) { return network_->ip_of(node); };
    return {};
  }

  Result<> create_drives() {
    if (!drive_options_.is_steady) return {};
    auto drives = SteadyDrives::create(context_.directory, plan_);
    if (!drives) return fail(drives);
    drives_ = std::move(*drives);
    return {};
  }

  Result<> start_nodes() {
    const auto cores = PoolCores::set_aside(context_.scenario.pool_cores);
    if (!cores) return fail(cores);
    const auto enter = [this, cores = *cores](const LocalNode& node) {
      cores.enter(node.name);
      drives_.enter(node);
      if (network_) network_->enter(node.name);
    };
    auto cluster = LocalCluster::start(directory(), plan_, {context_.progress, enter});
    if (!cluster) return fail(cluster);
    cluster_ = std::move(*cluster);
    auto admin = Admin::open(directory());
    if (!admin) return fail(admin);
    admin_ = std::move(*admin);
    return {};
  }

  Result<> admit_guests() {
    context_.progress(fmt::format("admitting {} VMs", context_.guests.size()));
    auto admitted = admit(*admin_, context_.scenario, context_.guests);
    if (!admitted) return fail(admitted);
    admission_ = std::move(*admitted);
    return {};
  }

  Result<> start_observing() {
    observer_ = std::make_unique<Observer>(*admin_, context_.scenario);
    for (const LocalNode& node : cluster_->nodes()) observer_->set_process(node.name, node.pid);
    injector_ = std::make_unique<FaultInjector>(faults(), *cluster_, *observer_, network_.get(),
                                                context_.directory);
    return injector_->prepare();
  }

  void sample_pool_threads() {
    std::vector<pid_t> processes;
    for (const LocalNode& node : cluster_->nodes()) {
      if (node_named(node.name)) processes.push_back(node.pid);
    }
    pool_threads_.sample(processes);
    next_thread_sample_ = real_now() + kThreadSampleInterval;
  }

  const ServiceContext context_;
  const GuestKind kind_;
  const DriveOptions drive_options_;
  ClusterPlan plan_;

  SteadyDrives drives_;  // None, on the real disk.
  std::unique_ptr<PartitionNetwork> network_;
  std::unique_ptr<LocalCluster> cluster_;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<Observer> observer_;
  std::unique_ptr<FaultInjector> injector_;
  std::jthread operator_;

  AdmittedVms admission_;
  Counters measured_;  // While measuring, the totals at its start.
  ThreadMeter pool_threads_;
  std::optional<StormMeter> storm_meter_;
  std::optional<StormLoad> storm_load_;
  Time next_thread_sample_ = kNever;
};

}  // namespace

Result<std::unique_ptr<Service>> start_cluster_service(const ServiceContext& context,
                                                       const ClusterPlan& plan, GuestKind kind,
                                                       DriveOptions drives) {
  auto service = std::make_unique<ClusterService>(context, plan, kind, drives);
  if (const auto started = service->start(); !started) return fail(started);
  return service;
}

}  // namespace tierswap
