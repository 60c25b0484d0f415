#include "bench/local/benchmark.h"

#include <fmt/format.h>

#include "attach/paged_memory.h"
#include "bench/drive/steady_drives.h"
#include "bench/local/bare_disk.h"
#include "bench/peers/peers.h"
#include "bench/run_folder.h"

namespace tierswap {
namespace {

struct TestedSystem {
  std::string name;
  std::unique_ptr<Service> service;
};

auto cannot_share() {
  return fail(Code::invalid, "NBD guests manage their own memory; leave --limits out");
}

Result<GuestKind> choose_guests(std::optional<GuestKind> wanted, Console& console) {
  const GuestKind kind = wanted.value_or(GuestKind::memory);
  const Result<> allowed = probe(kind);
  if (allowed) return kind;
  if (wanted) return fail(allowed);
  console.say("Falling back to NBD guests: " + allowed.error().message);
  return GuestKind::nbd;
}

Result<TestedSystem> start_tierswap(const ServiceContext& context, const BenchOptions& options,
                                    Console& console) {
  const auto kind = choose_guests(options.guests, console);
  if (!kind) return fail(kind);
  if (*kind == GuestKind::nbd && context.scenario.shares_memory()) return cannot_share();
  ClusterPlan plan = plan_that_admits(context.scenario, context.guests);
  plan.may_lose_pinned_stores = options.may_lose_pinned_stores;
  if (plan.overbook > 1) {
    console.say(fmt::format("Overbooking quotas up to {}x, to admit every guest.", plan.overbook));
  }
  if (options.drives.is_steady) console.say("The drive is " + SteadyDrives::describe() + ".");
  auto service = start_cluster_service(context, plan, *kind, options.drives);
  if (!service) return fail(service);
  return TestedSystem{
      fmt::format("tierswap{}, {} guests{}", plan.policy.empty() ? "" : " " + plan.policy,
                  name_of(*kind), options.drives.is_steady ? ", on stand-in drives" : ""),
      std::move(*service)};
}

Result<TestedSystem> start_peer(const ServiceContext& context, const BenchOptions& options) {
  const std::string& name = options.peer;
  const bool serves_nbd = name == "nbdkit" || name == "qemu-nbd";
  if (!context.scenario.faults.empty()) {
    return fail(Code::invalid, "a peer has no nodes to fail; use a scenario without faults");
  }
  if (options.guests && options.guests != (serves_nbd ? GuestKind::nbd : GuestKind::memory)) {
    return fail(Code::invalid, name + " cannot serve that kind of guest; leave --guests out");
  }
  if (serves_nbd && context.scenario.shares_memory()) return cannot_share();
  auto service =
      serves_nbd ? start_nbd_peer(context, name) : start_kernel_peer(context, name == "zswap");
  if (!service) return fail(service);
  return TestedSystem{name, std::move(*service)};
}

}  // namespace

Result<Report> run_benchmark(const Scenario& scenario, const BenchOptions& options) {
  Console console;
  const auto workload = Workload::load(scenario);
  if (!workload) return fail(workload);
  const auto folder = options.drives.is_steady ? RunFolder::create_in_memory()
                                               : RunFolder::create(options.directory);
  if (!folder) return fail(folder);
  if (options.keep_data) {
    (*folder)->keep();
    console.say("The data and the logs will stay in " + (*folder)->path().string());
  }

  const ServiceContext context{scenario, workload->guests(), (*folder)->path(),
                               [&](const std::string& doing) { return console.progress(doing); }};
  const bool ours = options.peer.empty();
  const auto tested =
      ours ? start_tierswap(context, options, console) : start_peer(context, options);
  if (!tested) return fail(tested);

  GuestProcesses guests(scenario, workload->guests());
  RunController controller(scenario, *tested->service, guests, console);
  double rested_rate = 0;
  if (options.rest_seconds > 0) {
    controller.plan_rest(std::chrono::seconds(options.rest_seconds), [&]() -> Result<> {
      const Result<double> rate = probe_write_rate(context.directory);
      if (!rate) return fail(rate);
      rested_rate = *rate;
      return {};
    });
  }
  auto stall = controller.run();
  if (!stall) return fail(stall);
  guests.stop();

  Report report = compile_report(scenario, guests, tested->service->finish());
  report.tested = tested->name;
  report.rested_disk_bytes_per_second = rested_rate;
  report.has_tiers = ours;
  report.stall = std::move(*stall);
  if (ours) check_resident_limits(scenario, workload->guests(), report);
  return report;
}

}  // namespace tierswap
