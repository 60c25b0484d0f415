#include "fleet/fleet_run.h"

#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "bench/child.h"
#include "bench/service.h"
#include "bench/thread_meter.h"
#include "cli/cluster/node_process.h"
#include "daemon/files.h"
#include "fleet/generator.h"
#include "fleet/repair_watch.h"
#include "io/linux/cores.h"
#include "replay/anonymous_memory.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using Phase = GeneratorFigures::Phase;

constexpr Duration kTick = 10ms;
constexpr Duration kHangTimeout = 120s;  // In which no page is written or read.
constexpr auto kShared = AnonymousMemory::Sharing::with_children;

// By process, of those that still run.
std::map<pid_t, uint64_t> bytes_written_by(const std::vector<pid_t>& processes) {
  std::map<pid_t, uint64_t> written;
  for (const pid_t process : processes) {
    std::ifstream counters(fmt::format("/proc/{}/io", process));
    uint64_t bytes = 0;
    for (std::string name; counters >> name >> bytes;) {
      if (name == "write_bytes:") written[process] = bytes;
    }
  }
  return written;
}

class FleetRun {
 public:
  FleetRun(const FleetOptions& options, const FleetShare& share, fs::path folder, Console& console)
      : options_(options), share_(share), folder_(std::move(folder)), console_(console) {
    std::construct_at(&clock(), options.warmup_seconds * 1s,
                      (options.warmup_seconds + options.seconds) * 1s);
    std::ranges::uninitialized_value_construct(figures_.as<GeneratorFigures>());
  }

  Result<FleetReport> run() {
    Result<> done = start_generators();
    if (done) done = await(Phase::ready, "starting and filling the hosts");
    if (done) done = watch_repair();
    if (done) done = share_.await_start();
    if (done) done = play(RunClock::Stage::warming_up, options_.warmup_seconds * 1s);
    MachineMeter machine;
    auto written_before = bytes_written_by(share_.pool_nodes);
    sample_cpu();
    if (done) done = play(RunClock::Stage::measuring, options_.seconds * 1s);
    sample_cpu();
    const auto written = bytes_written_by(share_.pool_nodes);
    MachineShares shares = machine.finish();
    if (done) done = await(Phase::checked, "finishing, and checking pages");
    if (!done) return fail(done);
    const auto is_host = [this](uint32_t id) { return id < options_.hosts; };
    FleetReport report{.options = options_,
                       .hosts = static_cast<uint64_t>(std::ranges::count_if(share_.hosts, is_host)),
                       .pool_nodes = written.size(),
                       .pool = {pool_cpu_.cores(), pool_cpu_.busiest()},
                       .etcd = {etcd_cpu_.cores(), etcd_cpu_.busiest()},
                       .generators = {generator_cpu_.cores(), generator_cpu_.busiest()}};
    for (const auto& [node, bytes] : written)
      report.pool_written_bytes += bytes - written_before[node];
    for (const GeneratorFigures& one : figures()) report += report_of(one, options_.seconds);
    report.finishes = finishes();
    shares.machine = share_.machine;
    shares.cores_of_benchmark = report.pool.cores + report.etcd.cores + report.generators.cores;
    report.machines = {shares};
    return report;
  }

 private:
  RunClock& clock() const { return clock_.as<RunClock>()[0]; }
  std::span<GeneratorFigures> figures() const {
    return figures_.as<GeneratorFigures>().first(generators_.size());
  }
  fs::path log_of(size_t generator) const {
    return folder_ / fmt::format("generator{}.log", generator);
  }

  fs::path finishes_of(size_t generator) const {
    return folder_ / fmt::format("generator{}.json", generator);
  }
  size_t generator_count() const {
    return std::min<size_t>(share_.hosts.size(),
                            options_.generators > 0 ? options_.generators : allowed_cores());
  }

  Result<> watch_repair() {
    if (share_.pool_nodes.empty()) return {};
    const auto is_here = [nodes = share_.pool_node_names](const std::string& node) {
      return nodes.contains(node);
    };
    auto admin = Admin::open(share_.cluster.path(), is_here);
    if (!admin) return fail(admin);
    repairs_.emplace(std::move(*admin));
    return {};
  }

  std::vector<Finish> finishes() {
    std::vector<Finish> all = repairs_ ? repairs_->finish() : std::vector<Finish>();
    for (size_t number = 0; number < generators_.size(); ++number) {
      for (const nlohmann::json& finish : nlohmann::json::parse(read_file(finishes_of(number))))
        all.push_back(finish.get<Finish>());
    }
    for (Finish& finish : all) finish.machine = share_.machine;
    return all;
  }

  Result<> start_generators() {
    const size_t count = generator_count();
    for (uint32_t number = 0; number < count; ++number) {
      std::vector<uint32_t> hosts;
      for (size_t i = number; i < share_.hosts.size(); i += count) hosts.push_back(share_.hosts[i]);
      auto child = Child::fork([&] {
        if (!std::freopen(log_of(number).c_str(), "w", stderr)) return 1;
        std::setvbuf(stderr, nullptr, _IONBF, 0);
        dup2(STDERR_FILENO, STDOUT_FILENO);
        run_generator({share_.cluster, folder_, finishes_of(number)}, hosts, options_, clock(),
                      figures_.as<GeneratorFigures>()[number]);
      });
      if (!child) return fail(child);
      generators_.push_back(std::move(*child));
    }
    return {};
  }

  Result<> play(RunClock::Stage stage, Duration length) {
    const Time began = real_now();
    clock().enter(stage, began);
    if (length > 0s) {
      const char* doing = stage == RunClock::Stage::measuring ? "Measuring" : "Warming up";
      console_.say(fmt::format("{} for {:.0f} s.", doing, seconds(length)));
    }
    Result<> ticked;
    while (ticked && real_now() < began + length)
      ticked = tick(fmt::format("{:.0f} s", seconds(real_now() - began)));
    return ticked;
  }

  Result<> await(Phase phase, const std::string& doing) {
    uint64_t last_progress = 0;
    for (Time moved_at = real_now(); real_now() < moved_at + kHangTimeout;) {
      uint64_t progress = 0;
      size_t pending = 0;
      for (const GeneratorFigures& one : figures()) {
        progress += one.progress;
        if (one.phase < phase) ++pending;
      }
      if (pending == 0) return {};
      if (std::exchange(last_progress, progress) != progress) moved_at = real_now();
      const Result<> ticked = tick(fmt::format("{}: {} generators to go", doing, pending));
      if (!ticked) return ticked;
    }
    return fail(Code::unreachable,
                "the hosts have hung while " + doing + "; --keep keeps the logs");
  }

  Result<> tick(const std::string& doing) {
    if (!console_.progress(doing)) return interrupted();
    if (const Result<> well = share_.tick(); !well) return well;
    for (size_t number = 0; number < generators_.size(); ++number) {
      const auto ended = generators_[number].exit_description();
      if (!ended || figures()[number].phase == Phase::checked) continue;
      return fail(Code::io, fmt::format("generator {} {}: {}", number, *ended,
                                        last_log_line({.log = log_of(number)})));
    }
    std::this_thread::sleep_for(kTick);
    return {};
  }

  void sample_cpu() {
    std::vector<pid_t> generators;
    for (const Child& child : generators_) generators.push_back(child.pid());
    pool_cpu_.sample(share_.pool_nodes);
    etcd_cpu_.sample(share_.etcd_members);
    generator_cpu_.sample(generators);
  }

  const FleetOptions& options_;
  const FleetShare& share_;
  const fs::path folder_;
  Console& console_;
  AnonymousMemory clock_{sizeof(RunClock), kShared};
  AnonymousMemory figures_{std::max<size_t>(1, generator_count()) * sizeof(GeneratorFigures),
                           kShared};
  std::vector<Child> generators_;
  std::optional<RepairWatch> repairs_;
  ThreadMeter pool_cpu_;
  ThreadMeter etcd_cpu_;
  ThreadMeter generator_cpu_;
};

}  // namespace

Result<std::unique_ptr<RunFolder>> make_fleet_folder(const FleetOptions& options,
                                                     Console& console) {
  auto folder = RunFolder::create(options.directory);
  if (folder && options.keep_data) {
    (*folder)->keep();
    console.say("The data and the logs will stay in " + (*folder)->path().string());
  }
  return folder;
}

Result<FleetReport> run_fleet_share(const FleetOptions& options, const FleetShare& share,
                                    const RunFolder& folder, Console& console) {
  return FleetRun(options, share, folder.path(), console).run();
}

}  // namespace tierswap
