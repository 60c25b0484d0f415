// Random stories that aim at the ledger's rules. In each act the cluster is weakened, pages change,
// and disks and etcd forget that. The host then meets first the nodes that know least.
// `--gtest_random_seed=N` plays the Nth batch of further stories.
#include "format/remedy.h"
#include "registry/record_json.h"
#include "sim/run/restore_orders.h"
#include "sim/run/test_story.h"

namespace tierswap::sim {
namespace {

constexpr int kStoriesInABatch = 40;

// A pool node always notices an empty disk, but not always an old one. So whatever has counted
// leaves a record or a trace, if either no disk goes back or only one node is harmed.
enum class PoolHarm : uint8_t { one_node, empty_disks };

class RandomStory : public Story {
 public:
  explicit RandomStory(uint64_t seed)
      : Story(seed, std::array{2, 3, 3, 2, 4, 5, 6}[seed / 3 % (seed % 3 == 0 ? 5 : 7)],
              seed % 3 == 0) {}

  void play() {
    for (int act = 0; act < 3 && !testing::Test::HasFailure(); ++act) {
      copy_everything();
      for (size_t rounds = random_.between(1, 2); rounds > 0; --rounds) {
        weaken();
        if (random_.chance(0.8)) copy_everything();
        change_pages();
      }
      forget();
      meet_the_ignorant_first();
      if (random_.chance(0.3)) {
        if (random_.chance(0.5)) change_pages();
        forget();
        meet_the_ignorant_first();
      }
      heal();
    }
  }

 private:
  void weaken() {
    static const std::vector kFaults = {
        &RandomStory::restart_host, &RandomStory::stop_node,
        &RandomStory::stop_node,    &RandomStory::change_pool_disk,
        &RandomStory::cut_link,     &RandomStory::cut_link,
        &RandomStory::disturb_etcd, &RandomStory::disturb_etcd,
        &RandomStory::restore_etcd, &RandomStory::lose_answer_of_etcd,
        &RandomStory::join,         &RandomStory::lose_answer_of_etcd,
        &RandomStory::drain,        &RandomStory::replace_node,
        &RandomStory::move_host};
    for (size_t left = random_.below(4); left > 0; --left) {
      (this->*random_.pick(kFaults))();
      pause();
    }
  }
  void pause() {
    if (random_.chance(0.7)) world.run_for(random_.spread(10ms, 15s));
  }

  void forget() {
    for (PoolActor& node : pool) {
      if (!node.serves() || world.fabric.is_cut(host_->computer.port, node.computer.port))
        ignorant_.insert(node.id);
    }
    stop(*host_);
    if (random_.chance(0.15)) cut_power();
    for (size_t left = random_.below(3); left > 0; --left) change_pool_disk();
    if (random_.chance(0.1)) drain();
    if (random_.chance(0.25)) restore_etcd();
    if (random_.chance(0.9)) change_host_disk();
  }

  void meet_the_ignorant_first() {
    std::multimap<uint64_t, PoolActor*> order;
    for (PoolActor& node : pool) {
      node.kill();
      order.emplace(random_.below(100) + (ignorant_.contains(node.id) ? 0 : 80), &node);
    }
    mend_links();
    for (const auto& [rank, node] : order) {
      spdlog::debug("story: {} starts", node->address);
      node->start();
      look(3s);
    }
  }

  void heal() {
    spdlog::debug("story: all is mended");
    mend_links();
    for (int i = 0; i < 20 && (i == 0 || !takes_clients(*host_)); ++i) {
      for (PoolActor& node : pool) node.is_gone ? node.lose_power() : node.start();
      look(8s);
      give_a_safe_order();
    }
    ASSERT_TRUE(takes_clients(*host_)) << "it waits for " << host_->daemon->status().waiting_for();
    for (HostActor& former : hosts) {
      if (&former != host_) former.lose_power();
    }
    is_disk_current_ = true;
    ignorant_.clear();
    write_lost_pages(*host_);
  }

  // An external etcd goes back unannounced, so one witness must hear of each change and keep it.
  bool is_spared(const PoolActor& node) const {
    return world.etcd.is_external && &node == &pool[0];
  }
  PoolActor& any_node() { return pool[random_.between(is_spared(pool[0]), pool.size() - 1)]; }
  void cut_host_from(const PoolActor& node) {
    if (!is_spared(node)) world.fabric.cut(host_->computer.port, node.computer.port);
  }
  void stop(auto& actor) {
    const bool reboots = random_.chance(0.6);
    spdlog::debug("story: {} {}", actor.computer.process.name(), reboots ? "reboots" : "is killed");
    reboots ? actor.lose_power() : actor.kill();
  }

  // A change that closely follows another is committed without asking who is in reach.
  void change_pages() {
    if (random_.chance(0.4)) {
      begin_change(*host_, random_.below(kPages), false);
      await_answers();
      cut_link();
    }
    spdlog::debug("story: changes");
    for (HostActor& host : hosts) {
      for (size_t left = random_.spread(1, 20); left > 0; --left)
        begin_change(host, random_.below(kPages), random_.chance(0.3));
    }
    random_.chance(0.8) ? await_answers() : world.run_for(random_.spread(10us, 5ms));
    if (world.etcd.is_external) world.run_for(2s);
    for (HostActor& host : hosts) {
      if (random_.chance(0.2)) read_all(host);
    }
  }

  void mend_links() {
    world.fabric.mend_all();
    world.etcd.down = false;
    world.etcd.flakiness = 0;
    for (HostActor& host : hosts) host.computer.etcd.cut_off = false;
  }

  void look(Duration patience) {
    start(*host_, true);
    world.run_until([this] { return takes_clients(*host_); }, patience);
    for (HostActor& host : hosts) read_all(host);
  }

  CausesForOrders causes_for_orders() const {
    // A drain may also end after drain() has given up waiting for it.
    const size_t drained_late = std::ranges::count_if(pool, [this](const PoolActor& node) {
      return !node.is_gone && !harmed_.contains(node.id) && node.daemon &&
             node.daemon->status().state() == pb::PoolMember::LEFT;
    });
    const bool has_lost_two = harmed_.size() + drained_ + drained_late >= 2;
    return {.etcd_was_restored = world.etcd.restores > 0,
            .etcd_may_be_old =
                !is_disk_current_ && (world.etcd.is_external || world.etcd.cold_starts > 0),
            .two_pool_nodes_were_lost = has_lost_two,
            .catalog_may_be_lost = !is_disk_current_ && has_lost_two,
            .another_copy_has_run = !is_disk_current_ && host_disks_put_in_ >= 2};
  }

  // The operator helps only where the faults call for it, and knows which disk is current. A
  // catalog is given up only if they can have destroyed a later one, or etcd's list of drops.
  void give_a_safe_order() {
    if (!host_->runs()) return;
    const pb::ShardStatus status = host_->daemon->status();
    spdlog::debug("story: it waits for {}{}", status.waiting_for(), status.roll_call_waits_for());
    const CausesForOrders causes = causes_for_orders();
    if (!may_need_order(causes, status.waiting_for()) &&
        !may_need_order(causes, status.roll_call_waits_for()))
      return;
    if (cost_of(status, pb::DISCARD_PAGES)) {
      const bool discards = causes.etcd_was_restored || harmed_.size() >= 2;
      for (Page& page : pages) page.may_be_lost |= discards;
      std::ignore = host_->daemon->override_start(discards ? pb::DISCARD_PAGES : pb::TRUST_CATALOG);
    } else if (is_disk_current_) {
      std::ignore = host_->daemon->override_start(pb::TRUST_DISK);
    } else {
      put_host_disk({});
    }
  }

  void copy_everything() {
    spdlog::debug("story: copy {}", backups_.size());
    backups_.push_back(world.etcd.keys);
    for (PoolActor& node : pool) node.copies.push_back(node.computer.disk.durable());
    hosts[0].copies.push_back(host_->computer.disk.durable());
  }

  void restart_host() {
    stop(*host_);
    start(*host_, true);
  }
  void put_host_disk(Image image) {
    stop(*host_);
    host_->computer.disk.restore(std::move(image));
    note_other_host_disk();
    is_disk_current_ = false;
    ++host_disks_put_in_;
  }
  void change_host_disk() {
    std::vector<Image>& copies = hosts[0].copies;
    const Image present = host_->computer.disk.durable();
    const size_t copy = random_.chance(0.4) ? copies.size() : mostly_the_last(copies.size());
    spdlog::debug("story: the host gets copy {} of {}", copy, copies.size());
    put_host_disk(copy < copies.size() ? copies[copy] : Image());
    copies.push_back(present);
  }
  size_t mostly_the_last(size_t count) {
    return random_.chance(0.7) ? count - 1 : random_.below(count);
  }
  // The former daemon runs on, and may not hear of its successor.
  void move_host() {
    spdlog::debug("story: the host moves");
    host_->computer.etcd.cut_off = random_.chance(0.8);
    cut_link();
    const Image disk = host_->computer.disk.durable();
    host_ = &hosts[host_ == &hosts[0]];
    may_lose_any_page = true;
    put_host_disk(random_.chance(0.5) ? disk : Image());
    if (random_.chance(0.5)) cut_link();
    look(40s);
  }

  void stop_node() {
    PoolActor& node = any_node();
    stop(node);
    if (random_.chance(0.5)) node.start();
  }
  bool may_harm(const PoolActor& node) {
    if (node.is_gone ||
        (harm_ == PoolHarm::one_node && !harmed_.empty() && !harmed_.contains(node.id)))
      return false;
    harmed_.insert(node.id);
    ignorant_.insert(node.id);
    may_lose_any_page |= harmed_.size() > 1;
    return true;
  }
  void change_disk_of(PoolActor& node) {
    const bool is_old = harm_ == PoolHarm::one_node && !node.copies.empty() && random_.chance(0.7);
    spdlog::debug("story: {} gets an {} disk", node.address, is_old ? "old" : "empty");
    stop(node);
    node.computer.disk.restore(is_old ? node.copies.back() : Image());
    if (random_.chance(0.7)) node.start();
  }
  void change_pool_disk() {
    for (size_t tries = 0; tries < pool.size(); ++tries) {
      if (PoolActor& node = any_node(); may_harm(node)) return change_disk_of(node);
    }
  }

  // The former daemon runs on until all is mended, and does not hear of its successor.
  void replace_node() {
    PoolActor& node = any_node();
    if (!may_harm(node)) return;
    spdlog::debug("story: {} is replaced", node.address);
    node.is_gone = node.computer.etcd.cut_off = true;
    pool.emplace_back(world, std::to_underlying(node.id), pool.size()).start();
  }
  void join() {
    if (world.etcd.is_external && next_node_ >= 4) return;
    spdlog::debug("story: pool/{} joins", next_node_);
    pool.emplace_back(world, next_node_++, pool.size()).start();
  }
  // As after `pool rm`, which the runbook has repeated after a restore. So no backup is older.
  void drain() {
    PoolActor& node = any_node();
    if (node.is_gone || std::ranges::count(pool, false, &PoolActor::is_gone) < 3) return;
    pb::PoolMember member;
    member.set_id(std::to_underlying(node.id));
    member.set_address(node.address);
    if (std::exchange(is_draining_, true)) return;
    spdlog::debug("story: {} drains", node.address);
    std::ignore = world.run(Registry(admin_.etcd).put_draining(member));
    const auto has_left = [&] {
      return node.serves() && node.daemon->status().state() == pb::PoolMember::LEFT;
    };
    for (int i = 0; i < 300 && !has_left(); ++i) world.run_for(100ms);
    if (!has_left()) return;
    spdlog::debug("story: it has left");
    node.is_gone = true;
    ++drained_;
    is_draining_ = false;
    backups_ = {world.etcd.keys};
  }

  void cut_link() {
    for (size_t left = random_.between(1, pool.size() + 1); left > 0; --left) {
      const Port& one = random_.chance(0.8) ? host_->computer.port : any_node().computer.port;
      const Port& other = any_node().computer.port;
      spdlog::debug("story: a cut between {} and {}", one.name(), other.name());
      world.fabric.cut(other, one);
      if (random_.chance(0.7)) world.fabric.cut(one, other);
    }
  }
  void disturb_etcd() {
    const uint64_t how = random_.below(3);
    spdlog::debug("story: etcd is {}", std::array{"down", "flaky", "cut off"}[how]);
    world.etcd.down = how == 0;
    world.etcd.flakiness = how == 1 ? 0.5 : 0;
    host_->computer.etcd.cut_off = how == 2;
  }
  void restore_etcd() {
    const size_t backup = mostly_the_last(backups_.size());
    spdlog::debug("story: etcd gets backup {}", backup);
    world.etcd.restore(backups_[backup]);
    if (world.etcd.is_external) world.etcd.keys = backups_[backup];
  }
  void cut_power() {
    spdlog::debug("story: a power cut");
    for (HostActor& host : hosts) host.lose_power();
    for (PoolActor& node : pool) {
      node.lose_power();
      if (random_.chance(0.8)) node.start();
    }
    if (!world.etcd.is_external) world.etcd.begin_era(EraCause::cold_start);
  }

  // Witnesses fall silent. etcd takes the new set, and the host does not hear so.
  void lose_answer_of_etcd() {
    const auto set_in_etcd = [this] {
      pb::LedgerRoot root;
      const auto& [key, json] = *world.etcd.keys.find("disks/host/0");
      root.ParseFromString(from_json<pb::DiskRecord>(key, json)->ledger_root());
      std::map<PoolNodeId, uint64_t> boots;
      for (const pb::Witness& it : root.set().witnesses()) boots[PoolNodeId{it.node()}] = it.boot();
      return boots;
    };
    const auto before = set_in_etcd();
    for (PoolActor& node : pool) {
      if (random_.chance(0.2)) stop_node();
      if (random_.chance(0.3)) cut_host_from(node);
    }
    bool has_changed = false;
    host_->computer.etcd.on_change = [&](auto&) { has_changed = set_in_etcd() != before; };
    world.run_until([&] { return has_changed; }, 15s);
    host_->kill();
    host_->computer.etcd.on_change = nullptr;
    host_->computer.etcd.cut_off = true;
    spdlog::debug("story: the host restarts without etcd; a new set: {}", has_changed);
    world.fabric.mend_all();
    for (PoolActor& node : pool) node.start();
    cut_host_from(any_node());
    for (PoolActor& node : pool) {
      if (!before.contains(node.id)) cut_host_from(node);
    }
    look(5s);
  }

  Random& random_ = world.random();
  Computer admin_{world, "admin"};
  HostActor* host_ = &hosts[0];
  const PoolHarm harm_ = random_.chance(0.6) ? PoolHarm::one_node : PoolHarm::empty_disks;
  std::set<PoolNodeId> harmed_;
  std::set<PoolNodeId> ignorant_;  // They may lack this act's changes.
  std::vector<Etcd::Keys> backups_;
  uint32_t next_node_ = pool.size();
  size_t drained_ = 0;
  size_t host_disks_put_in_ = 0;
  bool is_disk_current_ = true;
  bool is_draining_ = false;
};

class LedgerStory : public testing::TestWithParam<int> {};

TEST_P(LedgerStory, GivesNoStalePageAndLosesNoneThatHasACopy) {
  spdlog::set_level(spdlog::level::critical);  // At `debug` it tells the story.
  RandomStory(uint64_t{kStoriesInABatch} * GTEST_FLAG_GET(random_seed) + GetParam()).play();
}
INSTANTIATE_TEST_SUITE_P(Each, LedgerStory, testing::Range(0, kStoriesInABatch));

// Two witnesses of four have the write, which counts through etcd. They are down when the host
// reboots on an old disk, and the other two know nothing.
TEST(ExternalEtcdThatWentBack, ConfirmsNoOldDiskWithHalfOfTheWitnesses) {
  spdlog::set_level(spdlog::level::critical);
  Story story(1, 4, /*has_external_etcd=*/true);
  HostActor& host = story.hosts[0];
  for (const size_t i : {2, 3}) story.pool[i].kill();
  const Image old = host.computer.disk.durable();
  const Etcd::Keys backup = story.world.etcd.keys;
  story.begin_change(host, Story::kPages - 1, /*frees=*/false);
  story.await_answers();
  ASSERT_EQ(story.pages.back().may_hold.size(), 1);
  host.lose_power();
  host.computer.disk.restore(old);
  story.note_other_host_disk();
  story.world.etcd.keys = backup;
  for (const size_t i : {0, 1}) story.pool[i].kill();
  for (const size_t i : {2, 3, 1, 0}) {
    story.pool[i].start();
    story.start(host);
    story.world.run_for(5s);
    story.read_all(host);
  }
  EXPECT_TRUE(host.serves());
}

}  // namespace
}  // namespace tierswap::sim
