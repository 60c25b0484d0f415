// Many hosts start together on an etcd that can answer only a few calls a second for each.
#include <gtest/gtest.h>

#include "io/linux/etcd_failover.h"
#include "sim/run/test_story.h"

namespace tierswap::sim {
namespace {

using Kind = EtcdFailover::Kind;

// Each member works through its calls in order, whether or not their callers still wait.
struct Members {
  static constexpr size_t kCount = 3;

  Duration time_to_answer(size_t member, Kind kind, Time now) {
    Time& idle_at = idle_from.at(member);
    idle_at = std::max(idle_at, now) + (kind == Kind::change ? 3 : 1) * time_per_read;
    return idle_at - now;
  }

  Duration time_per_read{};
  std::array<Time, kCount> idle_from{};
};

// Asks the members in turn, as EtcdGateway does.
class QueueingClient final : public KeyValue {
 public:
  QueueingClient(Members& members, Computer& computer)
      : members_(members),
        computer_(computer),
        failover_(Members::kCount, computer.process.random() % Members::kCount) {}

  Task<Result<Value>> get(std::string key) override {
    if (!co_await is_answered(Kind::read)) co_return fail(Code::unreachable);
    co_return co_await computer_.etcd.get(key);
  }
  Task<Result<std::map<std::string, std::string>>> list(std::string prefix) override {
    if (!co_await is_answered(Kind::long_read)) co_return fail(Code::unreachable);
    co_return co_await computer_.etcd.list(prefix);
  }
  Task<Result<>> swap(std::string key, Value expected, Value desired) override {
    const bool is_in_time = co_await is_answered(Kind::change);
    const Result<> swapped = co_await computer_.etcd.swap(key, expected, desired);
    co_return is_in_time ? swapped : fail(Code::unreachable);
  }
  Task<Result<>> swap_while(Guard /*guard*/, std::string /*key*/, Value /*expected*/,
                            Value /*desired*/) override {
    co_return fail(Code::invalid, "only an operator may ask for this");
  }
  OperatorKey& operator_key() override { return computer_.etcd.operator_key(); }

 private:
  Task<bool> is_answered(Kind kind) {
    Loop& loop = computer_.process;
    const size_t first = failover_.preferred();
    for (size_t tried = 0; tried < (kind == Kind::change ? 1 : Members::kCount); ++tried) {
      const size_t member = (first + tried) % Members::kCount;
      const Time asked = loop.now();
      const Duration timeout = failover_.timeout(kind, asked);
      const Duration takes = members_.time_to_answer(member, kind, asked);
      co_await loop.sleep(std::min(takes, timeout));
      if (takes <= timeout) {
        failover_.note_answer(member, kind, asked, loop.now());
        co_return true;
      }
      failover_.note_failure(member);
    }
    co_return false;
  }

  Members& members_;
  Computer& computer_;
  EtcdFailover failover_;
};

struct QueueingHost : Actor<Shard> {
  QueueingHost(World& world, Members& members, uint32_t id)
      : Actor(world, host_name(id), kMiB), id(id), etcd(members, computer) {}
  ~QueueingHost() override { Actor::kill(); }

  void start(BootId boot) {
    computer.boot();
    daemon.emplace(Machine{computer.process, computer.disk, computer.rollback_marker, computer.port,
                           etcd, computer.signer},
                   ShardOptions{.cluster = "story",
                                .owner = OwnerId{id},
                                .host_machine = {MachineId{id + 1}, false, boot},
                                .secret = Bytes(32, 'a')},
                   Shard::Callbacks{.on_open = [](const VmBackends& /*vm*/) {},
                                    .on_close = [](SwapSpace& /*space*/) {}});
    tasks.emplace().spawn(run());
  }

  uint32_t id;
  QueueingClient etcd;
};

TEST(BusyEtcd, EveryHostServesAfterAGeneralPowerCut) {
  constexpr uint32_t kHosts = 30;
  constexpr int kReadsPerSecondAndHost = 2;
  World world;
  world.etcd.begin_era(EraCause::new_cluster);
  Members members;
  std::deque<PoolActor> pool;
  std::deque<QueueingHost> hosts;
  const auto all_serve = [&] { return std::ranges::all_of(hosts, &QueueingHost::serves); };
  while (pool.size() < 3) pool.emplace_back(world, pool.size(), pool.size()).start();
  while (hosts.size() < kHosts) hosts.emplace_back(world, members, hosts.size()).start(BootId{1});
  ASSERT_TRUE(world.run_until(all_serve));
  for (QueueingHost& host : hosts) {
    pb::VmSpec disk;
    disk.set_name(fmt::format("disk{}", host.id));
    disk.set_size_bytes(kPageSize);
    disk.set_quota_bytes(kPageSize);
    ASSERT_TRUE(world.run(host.daemon->add_vm(disk)));
  }
  world.run_for(5s);

  for (QueueingHost& host : hosts) host.lose_power();
  for (PoolActor& node : pool) node.lose_power();
  world.etcd.begin_era(EraCause::cold_start);
  members.time_per_read = Duration(1s) * Members::kCount / (kReadsPerSecondAndHost * kHosts);
  for (QueueingHost& host : hosts) host.start(BootId{2});
  world.run_for(15s);
  for (PoolActor& node : pool) node.start();
  EXPECT_TRUE(world.run_until(all_serve, 165s))
      << std::ranges::count_if(hosts, &QueueingHost::serves) << " serve";
}

}  // namespace
}  // namespace tierswap::sim
