#include "sim/space/space_run.h"

#include "format/record.h"
#include "host/shard/shard.h"
#include "sim/pool_server.h"
#include "sim/space/paging_guest.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

constexpr auto kClusterName = "drawn";
constexpr double kOverbook = 1000;  // Every guest is admitted, so only the real room counts.
constexpr Duration kWarmUpLimit = 30s;
constexpr Duration kSettlingTime = 6s;
constexpr Duration kMeasuredTime = 8s;
// Of each disk and each link. A move that writes too much then costs time, as it would for real.
constexpr uint64_t kBytesPerSecond = 500 * kMiB;

double real(uint64_t number) { return static_cast<double>(number); }

void start(Node& node) {
  Computer& computer = node.computer();
  computer.disk.write_latency = 150us;
  computer.disk.writing.bytes_per_second = kBytesPerSecond;
  computer.disk.reading.bytes_per_second = 4 * kBytesPerSecond;
  computer.port.sending.bytes_per_second = 2 * kBytesPerSecond;
  node.start();
}

// A host that never fails.
class SpaceHost final : public Node {
 public:
  SpaceHost(World& world, ShardOptions options, uint64_t nvm_bytes)
      : Node(world, host_name(options.owner), nvm_bytes), options_(std::move(options)) {}
  ~SpaceHost() override { kill(); }

  PagingGuest& admit(const DrawnGuest& drawn, PageSizes sizes, PagingStats& stats) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}-{}", host_of(options_.owner), guests.size()));
    spec.set_size_bytes(drawn.pages * kPageSize);
    spec.set_quota_bytes(spec.size_bytes());
    if (const Result<> added = world_.run(shard->add_vm(spec)); !added) {
      violation("{} is not admitted: {}", spec.name(), added.error().message);
    }
    return guests.emplace_back(computer().process, world_.random(), *last_opened_, drawn, sizes,
                               stats);
  }
  void remove_last_guest() {
    guests.pop_back();
    std::ignore = world_.run(shard->remove_vm(last_opened_->space.spec().name()));
  }

  std::unique_ptr<Shard> shard;
  std::list<PagingGuest> guests;

 private:
  Task<Result<>> run_daemon() override {
    const auto on_open = [this](const VmBackends& vm) { last_opened_.emplace(vm.memory); };
    shard = std::make_unique<Shard>(computer().machine(), options_,
                                    Shard::Callbacks{on_open, [](SwapSpace&) {}});
    return shard->start();
  }
  void destroy_daemon() override {
    guests.clear();
    shard.reset();
  }

  ShardOptions options_;
  std::optional<MemoryBackend> last_opened_;
};

struct Totals {
  PagingStats guests;
  uint64_t pool_swap_ins = 0;
  uint64_t written = 0;
  uint64_t cleaned = 0;
  uint64_t demoted = 0;
  uint64_t compacted = 0;
};

class SpaceRun {
 public:
  explicit SpaceRun(const DrawnScenario& scenario) : scenario_(scenario), world_(scenario.seed) {
    world_.fabric.latency = 30us;
    while (pool_.size() < scenario.pool_nodes) add_pool_node();
    world_.run_until([&] { return std::ranges::all_of(pool_, &Node::serving); });
    while (hosts_.size() < scenario.hosts) add_host();
    world_.run_until([&] { return std::ranges::all_of(hosts_, &Node::serving); });
  }

  SpaceFigures run() {
    warm_up();
    world_.run_for(kSettlingTime);
    const Totals before = totals();
    world_.run_for(kMeasuredTime);
    for (SpaceHost& host : hosts_) {
      for (PagingGuest& guest : host.guests) guest.note_open_wait();
    }
    return figures(before, totals());
  }

 private:
  void add_pool_node() {
    const auto id = PoolNodeId(pool_.size());
    const std::string address = node_name(id) + ":1";
    const PoolNodeOptions options{
        .cluster = kClusterName, .id = id, .listen = address, .advertise = address};
    start(pool_.emplace_back(world_, options, scenario_.pool_node_bytes));
  }

  void add_host() {
    const ShardOptions options{.cluster = kClusterName,
                               .owner = OwnerId(hosts_.size()),
                               .secret = fmt::format("{:32}", hosts_.size()),
                               .dram_bytes = scenario_.host_dram_bytes,
                               .policy = scenario_.policy,
                               .overbook = kOverbook};
    start(hosts_.emplace_back(world_, options, scenario_.host_nvm_bytes));
  }

  Task<> live(PagingGuest& guest) {
    co_await guest.warm();
    ++warm_guests_;
    co_await guest.work();
  }

  // Host by host, so that those which come later find the pool as the earlier ones have left it.
  void warm_up() {
    for (uint32_t number = 0; SpaceHost & host : hosts_) {
      for (const DrawnGuest& guest : scenario_.guests) {
        if (guest.host == number) lives_.spawn(live(host.admit(guest, scenario_.sizes, stats_)));
      }
      world_.run_until([&] { return warm_guests_ == lives_.size(); }, kWarmUpLimit);
      if (number++ == 0 && scenario_.former_tenant_pages > 0) pass_tenant_through(host);
    }
  }

  void pass_tenant_through(SpaceHost& host) {
    PagingStats not_judged;  // The cluster may be fuller than it is drawn to be, meanwhile.
    const PagingStats before = stats_;
    {
      Scope life;
      life.spawn(
          host.admit({.pages = scenario_.former_tenant_pages}, scenario_.sizes, not_judged).warm());
      world_.run_until([&] { return life.size() == 0; }, kWarmUpLimit);
    }
    host.remove_last_guest();
    world_.run_for(5s);  // As long as service may take to recover.
    stats_ = before;
  }

  Totals totals() const {
    Totals sum{stats_};
    for (const SpaceHost& host : hosts_) {
      const pb::ShardStatus status = host.shard->status();
      sum.pool_swap_ins += status.pool().swap_ins();
      sum.written += status.nvm_written_bytes();
      sum.cleaned += status.cleaned_bytes();
      sum.demoted += status.demoted_bytes();
      sum.compacted += status.compacted_bytes();
      spdlog::debug("{} has {} KiB of records in {} KiB, and {} KiB in the pool", host.name(),
                    status.local_record_bytes() / kKiB, status.local_room_bytes() / kKiB,
                    status.pool().used_bytes() / kKiB);
    }
    for (const PoolServer& server : pool_) {
      const pb::PoolNodeStatus status = server.status();
      sum.written += status.nvm_written_bytes();
      spdlog::debug("{} uses {} KiB of {} KiB", server.name(), status.used_bytes() / kKiB,
                    status.grantable_bytes() / kKiB);
    }
    return sum;
  }

  SpaceFigures figures(const Totals& before, const Totals& after) const {
    const double dirty = real(after.guests.dirty_pages - before.guests.dirty_pages + 1) *
                         (scenario_.sizes.mean_record_bytes() - sizeof(RecordHeader));
    const auto per_dirty_byte = [&](uint64_t Totals::* bytes) {
      return real(after.*bytes - before.*bytes) / dirty;
    };
    return {.refused = after.guests.refused,
            .longest_wait = after.guests.longest_wait,
            .stall = seconds(after.guests.waited - before.guests.waited) / seconds(kMeasuredTime) /
                     real(scenario_.guests.size()),
            .pool_share_of_swap_ins = real(after.pool_swap_ins - before.pool_swap_ins) /
                                      real(after.guests.swap_ins - before.guests.swap_ins + 1),
            .wear = per_dirty_byte(&Totals::written),
            .swap_outs = real(after.guests.written_pages - before.guests.written_pages) *
                         scenario_.sizes.mean_record_bytes() / dirty,
            .cleaning = per_dirty_byte(&Totals::cleaned),
            .demotion = per_dirty_byte(&Totals::demoted),
            .compaction = per_dirty_byte(&Totals::compacted)};
  }

  const DrawnScenario& scenario_;
  World world_;
  PagingStats stats_;
  std::list<PoolServer> pool_;
  std::list<SpaceHost> hosts_;
  size_t warm_guests_ = 0;
  Scope lives_;
};

}  // namespace

std::string SpaceFigures::describe() const {
  return fmt::format(
      "refused {}, longest wait {:.0f} ms, stall {:.1f}%, from the pool {:.0f}%, wear {:.2f} "
      "(swap-outs {:.2f}, cleaning {:.2f}, demotion {:.2f}, compaction {:.2f})",
      refused, 1e3 * seconds(longest_wait), 100 * stall, 100 * pool_share_of_swap_ins, wear,
      swap_outs, cleaning, demotion, compaction);
}

SpaceFigures run_in_simulator(const DrawnScenario& scenario) { return SpaceRun(scenario).run(); }

}  // namespace tierswap::sim
