#include "fleet/fleet.h"

#include <fmt/format.h>

#include <thread>

#include "base/size.h"
#include "bench/child.h"
#include "bench/console.h"
#include "bench/pool_cores.h"
#include "bench/run_folder.h"
#include "bench/service.h"
#include "bench/thread_meter.h"
#include "cli/cluster/local_layout.h"
#include "cli/cluster/node_process.h"
#include "fleet/generator.h"
#include "io/linux/cores.h"
#include "registry/names.h"
#include "replay/anonymous_memory.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using Phase = GeneratorFigures::Phase;

constexpr Duration kTick = 10ms;
constexpr Duration kHangTimeout = 120s;           // In which no page is written or read.
constexpr uint64_t kMinHostNvmBytes = 16 * kMiB;  // For a second's work in the pool, and more.
constexpr auto kShared = AnonymousMemory::Sharing::with_children;

class FleetRun {
 public:
  FleetRun(const FleetOptions& options, const fs::path& folder, Console& console)
      : options_(options), folder_(folder / "cluster"), console_(console) {
    std::construct_at(&clock(), options.warmup_seconds * 1s,
                      (options.warmup_seconds + options.seconds) * 1s);
    std::ranges::uninitialized_value_construct(figures_.as<GeneratorFigures>());
  }

  Result<FleetReport> run() {
    Result<> done = start_pool();
    if (done) done = add_hosts();
    if (done) done = start_generators();
    if (done) done = await(Phase::ready, "starting and filling the hosts");
    if (done) done = play(RunClock::Stage::warming_up, options_.warmup_seconds * 1s);
    if (done) sample_cpu();
    if (done) done = play(RunClock::Stage::measuring, options_.seconds * 1s);
    if (done) sample_cpu();
    if (done) done = await(Phase::checked, "finishing, and checking pages");
    if (!done) return fail(done);
    FleetReport report{.options = options_,
                       .pool = {pool_cpu_.cores(), pool_cpu_.busiest()},
                       .etcd = {etcd_cpu_.cores(), etcd_cpu_.busiest()},
                       .generators = {generator_cpu_.cores(), generator_cpu_.busiest()}};
    for (const GeneratorFigures& one : figures()) report.add(one);
    return report;
  }

 private:
  RunClock& clock() const { return clock_.as<RunClock>()[0]; }
  std::span<GeneratorFigures> figures() const {
    return figures_.as<GeneratorFigures>().first(generators_.size());
  }
  fs::path log_of(size_t generator) const {
    return folder_.path() / "logs" / fmt::format("generator{}.log", generator);
  }

  Result<> start_pool() {
    const auto cores = PoolCores::set_aside(options_.pool_cores);
    if (!cores) return fail(cores);
    auto cluster = LocalCluster::start(
        folder_.path(),
        {.hosts = 0, .pool_nodes = options_.pool_nodes, .pool_node_nvm = pool_node_bytes(options_)},
        {std::bind_front(&Console::progress, &console_),
         [cores = *cores](const LocalNode& node) { cores.enter(node.name); }});
    if (!cluster) return fail(cluster);
    cluster_ = std::move(*cluster);
    return {};
  }

  // They get keys and configs like any host, but no daemon.
  Result<> add_hosts() {
    const Result<Fd> locked = folder_.lock();
    if (!locked) return fail(locked);
    Result<ClusterDraft> draft = ClusterDraft::open(folder_);
    if (!draft) return fail(draft);
    PortAllocator ports;
    for (uint32_t id = 0; id < options_.hosts; ++id) {
      HostConfig host = host_config({});
      host.id = id;
      place_locally(host, kHostRole, "127.0.0.1", ports);
      draft->add(std::move(host));
    }
    return draft->write();
  }

  Result<> start_generators() {
    const uint32_t count =
        std::min(options_.hosts, options_.generators > 0 ? options_.generators : allowed_cores());
    for (uint32_t number = 0; number < count; ++number) {
      std::vector<uint32_t> hosts;
      for (uint32_t host = number; host < options_.hosts; host += count) hosts.push_back(host);
      auto child = Child::fork([&] {
        if (!std::freopen(log_of(number).c_str(), "w", stderr)) return 1;
        std::setvbuf(stderr, nullptr, _IONBF, 0);
        dup2(STDERR_FILENO, STDOUT_FILENO);
        run_generator(folder_, hosts, options_, clock(), figures_.as<GeneratorFigures>()[number]);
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
    if (const auto dead = cluster_->reap(); !dead.empty()) {
      return fail(Code::io, fmt::format("{} has stopped: {}", dead[0],
                                        last_log_line(*cluster_->find(dead[0]))));
    }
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
    std::vector<pid_t> pool;
    std::vector<pid_t> etcd;
    std::vector<pid_t> generators;
    for (const LocalNode& node : cluster_->nodes())
      (node_named(node.name) ? pool : etcd).push_back(node.pid);
    for (const Child& child : generators_) generators.push_back(child.pid());
    pool_cpu_.sample(pool);
    etcd_cpu_.sample(etcd);
    generator_cpu_.sample(generators);
  }

  const FleetOptions& options_;
  const ClusterFolder folder_;
  Console& console_;
  AnonymousMemory clock_{sizeof(RunClock), kShared};
  AnonymousMemory figures_{options_.hosts * sizeof(GeneratorFigures), kShared};
  std::unique_ptr<LocalCluster> cluster_;
  std::vector<Child> generators_;
  ThreadMeter pool_cpu_;
  ThreadMeter etcd_cpu_;
  ThreadMeter generator_cpu_;
};

}  // namespace

Result<FleetReport> run_fleet(const FleetOptions& options) {
  if (options.host_nvm < kMinHostNvmBytes) {
    return fail(Code::invalid, "--host-nvm must be at least " + format_size(kMinHostNvmBytes));
  }
  Console console;
  const auto folder = RunFolder::create(options.directory);
  if (!folder) return fail(folder);
  const fs::path& path = (*folder)->path();
  const uint64_t needed = options.pool_nodes * pool_node_bytes(options);
  std::error_code ignored;
  if (const uint64_t free = fs::space(path, ignored).available; needed > free) {
    return fail(Code::no_space,
                fmt::format("the pool of {} hosts needs {} of disk, and {} has {}; give fewer "
                            "--hosts, or another --dir",
                            options.hosts, format_size(needed), path.parent_path().string(),
                            format_size(free)));
  }
  if (options.keep_data) {
    (*folder)->keep();
    console.say("The data and the logs will stay in " + path.string());
  }
  return FleetRun(options, path, console).run();
}

}  // namespace tierswap
