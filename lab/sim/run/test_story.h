// A host and a pool for tests that choose each fault, and judge every answer by themselves. Nothing
// is excused here: a test must stay within the fault model.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "format/plain.h"
#include "host/shard/shard.h"
#include "pool/manager/pool_node.h"
#include "registry/registry.h"
#include "sim/computer.h"

namespace tierswap::sim {

// A machine whose daemon may stop at any time.
template <class Daemon>
struct Actor {
  Actor(World& world, std::string name, uint64_t bytes) : computer(world, std::move(name), bytes) {
    computer.process.on_halt = [this] { spdlog::debug("halts: {}", *computer.process.halted()); };
    computer.disk.write_latency = world.random().spread(10us, 2ms);
    computer.etcd.is_external = world.etcd.is_external;
  }
  virtual ~Actor() { computer.kill(); }

  bool runs() const { return daemon && !computer.process.halted() && !has_failed; }
  bool serves() const { return runs() && has_started; }
  virtual void kill() {
    computer.kill();
    tasks.reset();
    daemon.reset();
    has_started = has_failed = false;
  }
  void lose_power() {
    computer.lose_power();
    kill();
  }
  void launch(auto... arguments) {
    kill();
    computer.boot();
    daemon.emplace(computer.machine(), std::move(arguments)...);
    tasks.emplace().spawn(run());
  }
  Task<> run() {
    co_await computer.process.yield();
    const Result<> started = co_await daemon->start();
    spdlog::debug("{}", started ? "serves" : started.error().message);
    (started ? has_started : has_failed) = true;
  }

  Computer computer;
  std::optional<Daemon> daemon;
  std::optional<Scope> tasks;
  std::vector<Image> copies;  // Of its disk.
  bool has_started = false;
  bool has_failed = false;
};

struct PoolActor : Actor<PoolNode> {
  PoolActor(World& world, uint32_t id, size_t machine)
      : Actor(world, node_name(PoolNodeId{id}), 4 * kMiB),
        id{id},
        address(fmt::format("pool/{}:{}", id, machine)) {}
  void start() {
    if (!runs() && !is_gone) launch(PoolNodeOptions{"story", id, address, address});
  }

  PoolNodeId id;
  std::string address;
  bool is_gone = false;  // It is not started again.
};

struct HostActor : Actor<Shard> {
  HostActor(World& world, uint64_t machine) : Actor(world, "host/0", kMiB), machine{machine} {}
  void kill() override {
    Actor::kill();
    vm.reset();
  }

  MachineId machine;
  BootId boot = BootId::unknown;
  HardwareId hardware = HardwareId::unknown;
  std::optional<VmBackends> vm;
};

// One swap disk, which has outgrown local NVM. Its host may run on either of two machines.
class Story {
 public:
  static constexpr PageNo kPages = 400;

  struct Page {
    std::set<uint64_t> may_hold{0};  // A free leaves 0.
    bool is_changing = false;
    bool outlasts_the_disk = false;
    bool may_be_lost = true;
  };

  Story(uint64_t seed, uint32_t pool_nodes, bool has_external_etcd) : world(seed) {
    world.etcd.is_external = has_external_etcd;
    if (!has_external_etcd) world.etcd.begin_era(EraCause::new_cluster);
    while (pool.size() < pool_nodes) pool.emplace_back(world, pool.size(), pool.size()).start();
    for (const uint64_t machine : {1, 2}) hosts.emplace_back(world, machine);
    world.run_for(2s);
    start(hosts[0]);
    ensure(world.run_until([this] { return hosts[0].serves(); }), "the host starts");
    pb::VmSpec spec;
    spec.set_name("disk");
    spec.set_size_bytes(kPages * kPageSize);
    spec.set_quota_bytes(kPages * kPageSize);
    ensure(world.run(hosts[0].daemon->add_vm(spec)).has_value(), "the VM is admitted");
    write_lost_pages(hosts[0]);
  }
  ~Story() {
    for (HostActor& host : hosts) host.kill();
  }

  void start(HostActor& host, bool takes_over = false) {
    if (host.runs()) return;
    host.launch(ShardOptions{.cluster = "story",
                             .host_machine = {host.machine, takes_over, host.boot},
                             .hardware = host.hardware,
                             .secret = Bytes(32, 'a'),
                             .policy = "naive"},
                Shard::Callbacks{.on_open = [&host](const VmBackends& vm) { host.vm.emplace(vm); },
                                 .on_close = [&host](SwapSpace&) { host.vm.reset(); },
                                 .on_demoted =
                                     [this](VmId, PageNo page, Serial, uint32_t) {
                                       pages[page].outlasts_the_disk = !pages[page].is_changing;
                                     }});
  }

  // Each request is a new client's, and so needs the lease.
  static bool takes_clients(const HostActor& host) {
    return host.serves() && host.vm && host.vm->disk.lease.is_held();
  }
  void begin_change(HostActor& host, PageNo page, bool frees) {
    if (takes_clients(host) && !pages[page].is_changing)
      host.tasks->spawn(change(host, page, frees ? 0 : ++writes_));
  }
  bool has_all_answers() const { return requests_ == 0; }
  void await_answers() {
    world.run_until([this] { return has_all_answers(); }, 4s);
  }
  void write_lost_pages(HostActor& host) {
    for (PageNo page = 0; page < kPages; ++page) {
      if (pages[page].may_be_lost) begin_change(host, page, false);
      if (page % 16 == 15) await_answers();
    }
    world.run_for(2s);
  }
  void read_all(HostActor& host) {
    for (PageNo page = 0; page < kPages && takes_clients(host); ++page)
      host.tasks->spawn(read(host, page));
    await_answers();
  }

  void note_other_host_disk() {
    for (Page& page : pages) page.may_be_lost |= !page.outlasts_the_disk;
  }

  World world;
  std::vector<Page> pages{kPages};
  std::deque<PoolActor> pool;
  std::deque<HostActor> hosts;
  bool may_lose_any_page = false;

 private:
  // It ends with its daemon at the latest.
  struct Request {
    Request(Story& story, bool* is_changing) : story(story), is_changing(is_changing) {
      ++story.requests_;
    }
    ~Request() {
      --story.requests_;
      if (is_changing) *is_changing = false;
    }
    Story& story;
    bool* is_changing;
  };

  Task<> change(HostActor& host, PageNo number, uint64_t value) {
    Page& page = pages[number];
    const Page before = page;
    const Request request(*this, &page.is_changing);
    page.is_changing = true;
    page.outlasts_the_disk = false;
    page.may_hold.insert(value);
    ++changes_;
    Bytes bytes(view_of(value));
    bytes.resize(kPageSize, 'x');
    SwapSpace& space = host.vm->space();
    const Time deadline = host.computer.process.now() + 3s;
    Result<> done;
    if (value == 0) {
      done = co_await space.free({number, 1}, deadline);
    } else {
      done = co_await space.swap_out(number, PackedPage{std::move(bytes)}, deadline);
    }
    spdlog::debug("page {} gets {}: {}", number, value, done ? "done" : "refused");
    if (done) {
      page.may_hold = {value};
      page.may_be_lost = false;
    } else {
      page.may_hold = before.may_hold;
      page.outlasts_the_disk = before.outlasts_the_disk;
    }
  }

  Task<> read(HostActor& host, PageNo number) {
    Page& page = pages[number];
    if (page.is_changing) co_return;
    const Request request(*this, nullptr);
    const uint64_t changes = changes_;
    const Result<SwappedIn> got = co_await host.vm->space().swap_in(number, Need::read);
    if (changes != changes_ || testing::Test::HasFailure()) co_return;
    if (!got) {
      EXPECT_TRUE(page.may_be_lost || may_lose_any_page) << "page " << number << " is lost";
      page.may_be_lost = true;
      co_return;
    }
    const uint64_t value = got->contents.bytes.empty() ? 0 : load<uint64_t>(got->contents.bytes);
    EXPECT_TRUE(page.may_hold.contains(value))
        << "page " << number << " holds " << value << ", not " << *page.may_hold.rbegin();
    page.may_hold = {value};
    page.may_be_lost = false;
    page.outlasts_the_disk &=
        host.daemon->location_of(VmId{host.vm->space().spec().id()}, number).in_pool();
  }

  uint64_t writes_ = 0;
  uint64_t changes_ = 0;
  size_t requests_ = 0;
};

}  // namespace tierswap::sim
