#include "fleet/generator.h"

#include <fmt/format.h>
#include <unistd.h>

#include "fleet/emulated_host.h"
#include "fleet/host_load.h"
#include "io/gather.h"

namespace tierswap {
namespace {

constexpr size_t kWorkers = 2;
constexpr Duration kClockPollInterval = 5ms;

struct Generator {
  const std::filesystem::path& scratch;
  const FleetOptions& options;
  const RunClock& clock;
  GeneratorFigures& figures;
  LinuxLoop loop{};
  std::deque<EmulatedHost> hosts{};
  std::deque<HostLoad> loads{};

  Task<Result<>> start(const ClusterFolder& cluster, const std::vector<uint32_t>& ids);
  Task<> offer_load();
};

// The hosts are filled one at a time, since that is not meant to be a storm.
Task<Result<>> Generator::start(const ClusterFolder& cluster, const std::vector<uint32_t>& ids) {
  for (const uint32_t id : ids) {
    auto config = read_config<HostConfig>(cluster.config_file(kHostRole, id));
    if (!config) co_return fail(config);
    config->runtime = scratch / fmt::format("host{}", id);
    EmulatedHost& host = hosts.emplace_back(loop, std::move(*config), options, figures);
    if (const Result<> started = co_await host.start(clock); !started) co_return started;
    co_await loads.emplace_back(loop, host.vms(), host.shape(), options, clock, figures).fill();
  }
  co_return {};
}

Task<> Generator::offer_load() {
  hosts.back().start_probe(clock);
  figures.phase = GeneratorFigures::Phase::ready;
  while (clock.origin() == kNever) co_await loop.sleep(kClockPollInterval);
  std::vector<Task<Done>> running;
  for (HostLoad& load : loads) running.push_back(load.run());
  co_await gather(std::move(running));
  figures.phase = GeneratorFigures::Phase::checked;
}

}  // namespace

void run_generator(const ClusterFolder& cluster, const std::filesystem::path& scratch,
                   const std::vector<uint32_t>& hosts, const FleetOptions& options,
                   const RunClock& clock, GeneratorFigures& figures) {
  Generator generator{scratch, options, clock, figures};
  generator.loop.set_workers(kWorkers);
  if (const Result<> started = generator.loop.run(generator.start(cluster, hosts)); !started) {
    fmt::print(stderr, "{}\n", started.error().message);
    _exit(1);
  }
  generator.loop.run(generator.offer_load());
  _exit(0);
}

}  // namespace tierswap
