#include "fleet/generator.h"

#include <fmt/format.h>
#include <unistd.h>

#include "daemon/files.h"
#include "fleet/emulated_host.h"
#include "fleet/host_load.h"
#include "fleet/phases.h"
#include "fleet/storm_sender.h"
#include "io/gather.h"
#include "registry/names.h"

namespace tierswap {
namespace {

constexpr size_t kWorkers = 2;
constexpr Duration kClockPollInterval = 5ms;

struct Generator {
  const GeneratorFiles& files;
  const FleetOptions& options;
  const RunClock& clock;
  GeneratorFigures& figures;
  LinuxLoop loop{};
  std::deque<EmulatedHost> hosts{};
  std::deque<HostLoad> loads{};  // Of each of those.
  std::deque<StormSender> senders{};
  std::vector<Finish> finishes{};

  Task<Result<>> run(const std::vector<uint32_t>& ids);
  Task<Result<>> start(uint32_t id);
  Task<> fill();
  Task<> offer_load();
  Task<Done> play(EmulatedHost& host, HostLoad& load);
  Task<Done> play(StormSender& sender);

  template <class Host>
  void note_finish(FleetPhase phase, Host& host, double began) {
    finishes.push_back(
        {phase, host_name(host.id()), began, unix_seconds(), host.network().take_waits()});
  }
  template <class Host>
  Task<Done> timed(FleetPhase phase, Host& host, Task<> work) {
    const double began = unix_seconds();
    host.network().take_waits();
    co_await work;
    note_finish(phase, host, began);
    co_return {};
  }
};

// The hosts start one at a time, since the admission of VMs is not meant to be a storm.
Task<Result<>> Generator::run(const std::vector<uint32_t>& ids) {
  for (const uint32_t id : ids) {
    if (const Result<> started = co_await start(id); !started) co_return started;
  }
  co_await fill();
  co_await offer_load();
  co_return write_file(files.finishes, nlohmann::json(finishes).dump());
}

Task<Result<>> Generator::start(uint32_t id) {
  const double began = unix_seconds();
  auto config = read_config<HostConfig>(files.cluster.config_file(kHostRole, id));
  if (!config) co_return fail(config);
  config->runtime = files.scratch / fmt::format("host{}", id);
  if (id >= options.hosts)
    co_return co_await senders.emplace_back(loop, std::move(*config), options, figures)
        .start(clock);
  EmulatedHost& host = hosts.emplace_back(loop, std::move(*config), options, figures);
  if (const Result<> started = co_await host.start(clock); !started) co_return started;
  loads.emplace_back(loop, host.vms(), host.shape(), options, clock, figures);
  note_finish(FleetPhase::start, host, began);
  ++figures.progress;
  co_return {};
}

Task<> Generator::fill() {
  std::vector<Task<Done>> filling;
  for (size_t i = 0; i < hosts.size(); ++i)
    filling.push_back(timed(FleetPhase::fill, hosts[i], loads[i].fill()));
  co_await gather(std::move(filling));
}

Task<> Generator::offer_load() {
  if (!hosts.empty()) hosts.back().start_probe(clock);
  figures.phase = GeneratorFigures::Phase::ready;
  while (clock.origin() == kNever) co_await loop.sleep(kClockPollInterval);
  std::vector<Task<Done>> running;
  for (size_t i = 0; i < hosts.size(); ++i) running.push_back(play(hosts[i], loads[i]));
  for (StormSender& sender : senders) running.push_back(play(sender));
  co_await gather(std::move(running));
}

Task<Done> Generator::play(EmulatedHost& host, HostLoad& load) {
  co_await timed(FleetPhase::load, host, load.run());
  co_await loop.sleep(kFleetDeadline);  // For the other hosts to finish undisturbed.
  co_return co_await timed(FleetPhase::check, host, load.check_sample());
}

Task<Done> Generator::play(StormSender& sender) {
  while (clock.measured_from() == kNever) co_await loop.sleep(kClockPollInterval);
  co_await timed(FleetPhase::storm, sender, sender.send(clock));
  co_await sender.check();
  co_return {};
}

}  // namespace

void run_generator(const GeneratorFiles& files, const std::vector<uint32_t>& hosts,
                   const FleetOptions& options, const RunClock& clock, GeneratorFigures& figures) {
  Generator generator{files, options, clock, figures};
  generator.loop.set_workers(kWorkers);
  if (const Result<> done = generator.loop.run(generator.run(hosts)); !done) {
    fmt::print(stderr, "{}\n", done.error().message);
    _exit(1);
  }
  figures.phase = GeneratorFigures::Phase::checked;
  _exit(0);
}

}  // namespace tierswap
