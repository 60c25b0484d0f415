#include <ranges>

#include "base/rare_path.h"
#include "format/serial.h"
#include "registry/record_json.h"
#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

Result<pb::DiskRecord> record_of(Cluster& cluster, const Node& host) {
  const std::string key = "disks/" + host.name();
  const Etcd::Keys& keys = cluster.world.etcd.keys;
  return from_json<pb::DiskRecord>(key, keys.contains(key) ? keys.at(key) : "{}");
}

// Or keeps the host waiting for an order, since it has been restored.
bool etcd_exposes(Cluster& cluster, const Node& host, const Node::Rollback& rollback) {
  const Etcd::Keys& keys = cluster.world.etcd.keys;
  const auto record = record_of(cluster, host);
  const auto era = from_json<pb::Era>(kEraKey, keys.contains(kEraKey) ? keys.at(kEraKey) : "{}");
  return counter_in(*record).last_change() >= rollback.first_missing ||
         is_restored_since(record->roll_call(), *era);
}

// A loss counts until the cluster has healed, and only while the disk lacks the host's commit.
// `about_to_be_lost` is judged by `its_next_disk`.
bool pool_may_forget(Cluster& cluster, const Host& host, const Node::Rollback& rollback,
                     const PoolServer* about_to_be_lost, const Image& its_next_disk) {
  const size_t lost = std::ranges::count_if(cluster.pool_servers, [&](PoolServer& server) {
    const bool is_next = &server == about_to_be_lost;
    if (!is_next && !(server.lost_data && server.disk_lost_at >= rollback.taken_at)) return false;
    const Disk& disk = server.computer().disk;
    const CommitCounter known =
        RecordCensus::counter_on_pool_disk(is_next ? its_next_disk : disk.durable(), disk.size(),
                                           server.options(), host.options().owner);
    return known.last_change() < rollback.first_missing;
  });
  return 2 * lost > std::min<size_t>(cluster.plan.pool_nodes, cluster.pool().size());
}

// If a host's disk and a majority of the pool's go back to before a commit that etcd has not heard
// of, only the rollback marker is left to tell: see journal/504. The host then keeps its marker
// until it serves. If it has lost that already, this returns false, and the fault is not played.
bool keep_last_evidence(Cluster& cluster, Host& host, const Node::Rollback& rollback,
                        const PoolServer* about_to_be_lost = nullptr,
                        const Image& its_next_disk = {}) {
  if (etcd_exposes(cluster, host, rollback) ||
      !pool_may_forget(cluster, host, rollback, about_to_be_lost, its_next_disk))
    return true;
  if (!host.computer().rollback_marker.counter) return false;
  host.needs_rollback_marker = true;
  return true;
}

// Zero for `first_missing` stands for an empty disk.
bool may_go_back(Cluster& cluster, Node& host, CommitCounter first_missing, Time image_taken_at) {
  const Node::Rollback rollback{first_missing, image_taken_at};
  if (!keep_last_evidence(cluster, dynamic_cast<Host&>(host), rollback)) return false;
  host.unnoticed_rollback = rollback;
  return true;
}

std::unique_ptr<PoolState> state_of(PoolServer& server) {
  const Disk& disk = server.computer().disk;
  return state_on(disk.as_it_reads(), disk.size(), server.options());
}

// Of the members and the operator's orders, and that each host has run.
bool knows_all(const PoolState& witness, const PoolState& other) {
  const auto knows_member = [&](const auto& entry) {
    const auto known = witness.members().find(entry.first);
    return known != witness.members().end() && known->second.state() >= entry.second.state();
  };
  const auto knows_order = [&](const auto& it) { return witness.orders().contains(it.first); };
  const auto knows_host = [&](const auto& it) { return witness.manifests().contains(it.first); };
  return std::ranges::all_of(other.members(), knows_member) &&
         std::ranges::all_of(other.orders(), knows_order) &&
         std::ranges::all_of(other.manifests(), knows_host);
}

}  // namespace

// A restored etcd may know no node but those that tell it of themselves. So a second pool disk is
// lost only if one is left, old or not, that knows who is in the cluster.
bool leaves_evidence(Cluster& cluster, const PoolServer& server, const Image& next_disk) {
  const auto is_harmed = [&](const PoolServer& other) {
    return &other == &server || other.lost_data || (other.may_refuse_disk && !other.serving());
  };
  const size_t harmed = std::ranges::count_if(cluster.pool_servers, is_harmed);
  if (!cluster.etcd_may_go_back || harmed == 1) return true;
  // The ledger learns only later of the copies that a first daemon goes on taking.
  const auto has_duplicate = [](const PoolServer& any) { return any.duplicate != nullptr; };
  if (harmed > 2 || std::ranges::any_of(cluster.pool_servers, has_duplicate)) return false;
  const auto knows_cluster = [&](PoolServer& witness) {
    const uint64_t size = witness.computer().disk.size();
    const auto known =
        &witness == &server ? state_on(next_disk, size, witness.options()) : state_of(witness);
    return known && !witness.draining && !witness.retired() &&
           (!witness.may_refuse_disk || witness.serving()) &&
           std::ranges::all_of(cluster.pool(), [&](PoolServer* other) {
             const auto state = state_of(*other);
             return !state || knows_all(*known, *state);
           });
  };
  // With an emptied etcd, the first two nodes on empty disks look just like a new pool.
  const auto first_two = cluster.pool_servers | std::views::take(2);
  const bool has_witness = std::ranges::all_of(first_two, is_harmed)
                               ? std::ranges::any_of(first_two, knows_cluster)
                               : std::ranges::any_of(cluster.pool_servers, knows_cluster);
  if (has_witness) rare_path<"sim: a second pool disk is lost while etcd may go back">();
  return has_witness;
}

bool may_go_back(Cluster& cluster, const PoolServer& server, const Image& next_disk) {
  return leaves_evidence(cluster, server, next_disk) &&
         std::ranges::all_of(cluster.hosts, [&](Host& host) {
           return !host.unnoticed_rollback ||
                  keep_last_evidence(cluster, host, *host.unnoticed_rollback, &server, next_disk);
         });
}

// An old disk must do no harm however little it went back, with or without the rollback marker.
Task<> lose_disk(Cluster& cluster, Node& node) {
  Random& random = cluster.world.random();
  const bool is_recent = random.chance(0.4);  // Then often only the rollback marker can tell.
  if (is_recent) node.take_snapshot();
  co_await wait_until_mid_operation(cluster, node);
  if (node.retired()) co_return;

  Node::Snapshot snapshot;
  if (!node.snapshots.empty() && random.chance(0.6))
    snapshot = is_recent ? node.snapshots.back() : random.pick(node.snapshots);
  const auto* server = dynamic_cast<PoolServer*>(&node);
  if (server ? !may_go_back(cluster, *server, snapshot.image)
             : !may_go_back(cluster, node, snapshot.bound, snapshot.taken_at))
    co_return;
  spdlog::debug("fault: the disk of {} goes back to before commit {}.{}", node.name(),
                snapshot.bound.incarnation, snapshot.bound.commits);

  if (!node.serving()) rare_path<"sim: a disk is lost before its node has recovered">();
  node.disk_was_swapped |= !node.serving();
  random.chance(0.5) ? node.lose_power() : node.kill();
  if (random.chance(0.2)) node.lose_rollback_marker();
  node.computer().disk.restore(snapshot.image);
  if (snapshot.bound != CommitCounter{}) cluster.note_old_disk(node);
  cluster.note_lost_disk(node);
  if (snapshot.bound != CommitCounter{}) node.present_copy = {snapshot, cluster.world.now()};
  co_await random_pause(cluster);
  node.start();
}

static Task<> lose_disk_maybe_twice(Cluster& cluster, Node& node) {
  co_await lose_disk(cluster, node);
  if (cluster.world.random().chance(0.3)) co_await lose_disk(cluster, node);
}

Damage any_damage(Random& random) {
  return random.one_of({Damage::garbage, Damage::zeros, Damage::unreadable});
}

void wipe(Cluster& cluster, Node& node) {
  spdlog::debug("fault: {} stops, and its disk is emptied", node.name());
  node.lose_power();
  node.computer().disk.restore({});
  cluster.note_lost_disk(node);
}

// Whether the nodes' statuses show that the repair has finished. It may not, if they lack room.
Task<bool> repair_finishes(Cluster& cluster, std::vector<PoolServer*> others) {
  co_await cluster.world.loop.sleep(cluster.plan.repair_after + 3s);
  const auto is_repaired = [](const PoolServer* server) {
    return server->serving() && server->status().single_copy_bytes() == 0;
  };
  for (int i = 0; i < 5 && !std::ranges::all_of(others, is_repaired); ++i)
    co_await cluster.world.loop.sleep(1s);
  co_return std::ranges::all_of(others, is_repaired);
}

namespace {

// Recent ones are the likeliest.
auto pick_recent(Random& random, const auto& history) {
  return *(history.end() - random.spread(1, history.size()));
}

void spoil(Cluster& cluster, Node& node, const std::set<uint64_t>& blocks) {
  const Damage damage = any_damage(cluster.world.random());
  for (const uint64_t block : blocks) {
    spdlog::debug("fault: the block at {} of {} goes bad, in way {}", block, node.name(),
                  std::to_underlying(damage));
    node.computer().disk.spoil(block, kBlockSize, damage);
    cluster.note_bad_sector(node);
  }
}

void crash(Cluster& cluster, Node& node) {
  cluster.world.random().chance(0.6) ? node.lose_power() : node.kill();
}

}  // namespace

Task<> fail_syncs(Cluster& cluster) {
  Node& node = any_node(cluster);
  co_await wait_until_mid_operation(cluster, node);
  spdlog::debug("fault: syncs fail on {}", node.name());
  Disk& disk = node.computer().disk;
  disk.syncs_fail = true;
  co_await random_pause(cluster);
  disk.syncs_fail = false;
}

// Reads fail for less time than a swap-in keeps retrying, so no swap-in may fail.
Task<> fail_reads(Cluster& cluster) {
  Node& node = any_node(cluster);
  Disk& disk = node.computer().disk;
  if (std::exchange(node.reads_have_failed, true)) co_return;
  spdlog::debug("fault: reads fail on {}", node.name());
  disk.reads_fail = true;
  co_await cluster.world.loop.sleep(cluster.world.loop.jitter(500ms));
  disk.reads_fail = false;
}

// The first pool node stays away throughout, and the host's loss falls anywhere in the sequence.
// Each pool node then gets a new disk or is retired, and so may be a node that never started.
Task<> lose_disks_in_turn(Cluster& cluster) {
  World& world = cluster.world;
  std::vector<PoolServer*> pool = cluster.pool();
  if (pool.size() < 3 || std::ranges::any_of(pool, &PoolServer::has_unrepaired_damage)) co_return;
  Host& host = world.random().pick(cluster.hosts);
  PoolServer& first = *world.random().pick(pool);
  std::erase(pool, &first);
  PoolServer& second = *world.random().pick(pool);
  const uint64_t hosts_turn = world.random().below(3);

  if (hosts_turn == 0) wipe(cluster, host);
  wipe(cluster, first);
  if (co_await repair_finishes(cluster, pool)) {
    rare_path<"sim: a second pool disk is lost after the first was repaired">();
    first.lost_data = false;
    if (const std::string untrue = cluster.harm.confirm_repair(); !untrue.empty())
      violation("one copy: {}", untrue);
    if (hosts_turn == 1) wipe(cluster, host);
    wipe(cluster, second);
    if (hosts_turn == 2) wipe(cluster, host);
  }
  for (std::vector<Node*> down = {&host, &first, &second}; !down.empty();) {
    co_await random_pause(cluster);
    if (world.random().chance(0.2)) co_await retire_unstarted_pool_node(cluster);
    Node* node = world.random().pick(down);
    std::erase(down, node);
    if (node != &host && !node->running() && world.random().chance(0.3)) {
      co_await replace_dead_pool_node(cluster, dynamic_cast<PoolServer&>(*node));
    } else {
      node->start();
    }
  }
}

// While etcd and one pool node are away, the others go on. Then a host and a pool node reboot, each
// on a disk from within that time or an empty one, while another node that could tell may be down.
Task<> roll_back_into_etcd_outage(Cluster& cluster) {
  World& world = cluster.world;
  Random& random = world.random();
  std::vector<PoolServer*> pool = cluster.pool();
  const auto take_one = [&] {
    PoolServer* server = random.pick(pool);
    std::erase(pool, server);
    return server;
  };
  PoolServer& victim = *take_one();
  PoolServer& informed = *take_one();
  Host& host = random.pick(cluster.hosts);
  std::vector<Node*> down = {&host, &victim};

  if (random.chance(0.3)) {  // The others then replace it as a partner.
    informed.kill();
    co_await world.loop.sleep(cluster.plan.repair_after + 2s);
  }
  spdlog::debug("fault: etcd is down, and {} and {} will go back", host.name(), victim.name());
  world.etcd.down = true;
  informed.start();
  if (!pool.empty()) {
    down.push_back(take_one());
    down.back()->kill();
  }
  co_await world.loop.sleep(1500ms);
  const std::array<std::pair<Node*, Image>, 2> old_disks = {
      {{&host, host.computer().disk.durable()}, {&victim, victim.computer().disk.durable()}}};
  for (const Activity activity : {Activity::work, Activity::rest}) {
    for (Tenant* tenant : cluster.tenants()) tenant->behavior.activity = activity;
    co_await world.loop.sleep(1500ms);
  }

  for (const auto& [node, old] : old_disks) {
    node->lose_power();
    if (random.chance(0.1)) continue;
    rare_path<"sim: a disk is lost or goes back while etcd is down">();
    node->computer().disk.restore(random.chance(0.6) ? old : Image());
    cluster.note_lost_disk(*node);
  }
  if (random.chance(0.8)) informed.kill();
  world.etcd.down = false;
  while (!down.empty()) {
    Node* node = random.pick(down);
    node->start();
    std::erase(down, node);
    co_await random_pause(cluster);
  }
  co_await world.loop.sleep(3s);
  informed.start();
}

Task<> lose_host_disk(Cluster& cluster) {
  return lose_disk_maybe_twice(cluster, cluster.world.random().pick(cluster.hosts));
}

// The host runs on an empty disk for a while, and then gets its own back. Its guests may or may not
// have changed something by then.
Task<> mislay_host_disk(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  co_await wait_until_mid_operation(cluster, host);
  if (!host.serving()) co_return;
  const Computer* machine = &host.computer();
  const auto swap_disk = [&](Image other) {
    random.chance(0.5) ? host.lose_power() : host.kill();
    Image taken = host.computer().disk.durable();
    host.computer().disk.restore(std::move(other));
    host.disk_was_swapped = true;
    cluster.note_lost_disk(host);
    host.start();
    return taken;
  };
  if (host.has_bad_sector) co_return;
  spdlog::debug("fault: {} starts on an empty disk by mistake", host.name());
  const CommitCounter last = host.computer().rollback_marker.counter.value_or(CommitCounter{});
  const Time taken_at = cluster.world.now();
  const bool seemed_unchanged =
      counter_in(*record_of(cluster, host)).last_change() <= host.began_serving_at;
  Image real = swap_disk({});
  co_await random_pause(cluster);
  if (host.retired() || &host.computer() != machine) co_return;
  if (!may_go_back(cluster, host, {last.incarnation + 1, 0}, taken_at)) co_return;
  spdlog::debug("fault: {} gets its own disk back", host.name());
  swap_disk(real);
  host.may_have_unrecorded_first_change = seemed_unchanged;
  host.present_copy = {{std::move(real), last, taken_at}, cluster.world.now()};
}

Task<> lose_pool_disk(Cluster& cluster) {
  const auto pool = cluster.pool();
  return lose_disk_maybe_twice(cluster, *cluster.world.random().pick(pool));
}

// A disk gets one bad sector or block at most, which is what its journal is built to survive.
Task<> damage_sector(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  if (node.written_offsets.empty() || std::exchange(node.has_bad_sector, true)) co_return;
  const uint64_t age = random.spread(1, node.written_offsets.size());
  const uint64_t offset = *(node.written_offsets.end() - age);
  if (!node.serving()) co_return;

  Disk& disk = node.computer().disk;
  const bool unreadable = random.chance(0.4);
  spdlog::debug("fault: byte {} of {} {}", offset, node.name(),
                unreadable ? "is unreadable" : "flips");
  unreadable ? disk.make_unreadable(offset) : disk.flip_bit(offset);
  cluster.note_bad_sector(node);
}

// A sector of a segment goes bad on one node, and a node with the same sector loses its disk. Only
// the records in that sector may be lost, and all others must get a second copy again.
Task<> damage_last_copy(Cluster& cluster) {
  Random& random = cluster.world.random();
  std::vector<PoolServer*> pool = cluster.pool();
  PoolServer& damaged = *random.pick(pool);
  std::erase(pool, &damaged);
  PoolServer& emptied = *random.pick(pool);
  Disk& disk = damaged.computer().disk;

  std::set<Bytes> elsewhere;
  for (uint64_t at = 0; at < disk.size(); at += kSectorSize)
    elsewhere.insert(emptied.computer().disk.durable().read(at, kSectorSize));
  std::vector<uint64_t> shared;
  for (uint64_t at = 0; at < disk.size(); at += kSectorSize) {
    const Bytes sector = disk.durable().read(at, kSectorSize);
    if (looks_random(sector) && elsewhere.contains(sector)) shared.push_back(at);
  }
  if (shared.empty() || std::exchange(damaged.has_bad_sector, true)) co_return;
  const uint64_t offset = random.pick(shared);

  spdlog::debug("fault: the sector at {} of {} goes bad", offset, damaged.name());
  disk.spoil(offset, kSectorSize, any_damage(random));
  cluster.note_bad_sector(damaged);
  wipe(cluster, emptied);
  co_await random_pause(cluster);
  emptied.start();
}

Task<> damage_block(Cluster& cluster) {
  Node& node = any_node(cluster);
  if (node.written_offsets.empty() || std::exchange(node.has_bad_sector, true)) co_return;
  const uint64_t block = block_of(pick_recent(cluster.world.random(), node.written_offsets));
  if (node.serving()) spoil(cluster, node, {block});
}

// The power fails just after a commit may have been acknowledged, and something that it wrote goes
// bad.
Task<> damage_last_commit(Cluster& cluster) {
  Node& node = any_node(cluster);
  co_await wait_until_mid_operation(cluster, node);
  const RollbackMarker& marker = node.computer().rollback_marker;
  const std::optional<CommitCounter> before = marker.read();
  for (int looks = 0; looks < 100 && marker.read() == before; ++looks)
    co_await cluster.world.loop.sleep(50us);
  if (!node.serving() || std::exchange(node.has_bad_sector, true)) co_return;
  const uint64_t age = cluster.world.random().between(1, 8);
  node.lose_power();
  spoil(cluster, node, {block_of(*(node.written_offsets.end() - age))});
  node.start();
}

// The journal is mirrored, so this may lose nothing, even in the block that is being appended to.
Task<> damage_end_of_journal(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  co_await wait_until_mid_operation(cluster, node);
  if (!node.serving() || std::exchange(node.has_bad_sector, true)) co_return;
  const uint64_t block = block_of(random.pick(node.mirrored_offsets.back()));
  spdlog::debug("fault: the journal's last block, at {} of {}, goes bad", block, node.name());
  node.computer().disk.spoil(block, kBlockSize, any_damage(random));
  if (random.chance(0.5)) co_await wait_until_mid_operation(cluster, node);
  crash(cluster, node);
  node.start();
}

// The node may refuse to start, and then its operator empties the disk. Until then only the pages
// in the blocks may be lost, which catches a node that mistakes the disk for an old or a blank one.
Task<> damage_many_blocks(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  if (node.mirrored_offsets.empty() || std::exchange(node.has_bad_sector, true)) co_return;
  std::set<uint64_t> blocks;
  for (uint64_t left = random.between(1, 3); left > 0; --left) {
    for (const uint64_t copy : pick_recent(random, node.mirrored_offsets))
      blocks.insert(block_of(copy));
    blocks.insert(block_of(pick_recent(random, node.written_offsets)));
  }
  const bool hits_newest_frames = random.chance(0.3);
  if (hits_newest_frames) {
    co_await wait_until_mid_operation(cluster, node);
    const auto [first, second] = node.mirrored_offsets.back();
    blocks = {block_of(first), block_of(second)};
  }
  const auto* server = dynamic_cast<PoolServer*>(&node);
  if (!node.serving() || (server && !leaves_evidence(cluster, *server))) co_return;
  if (random.chance(0.3)) blocks.insert({0, kBlockSize});
  if (random.chance(0.5)) blocks.insert(node.computer().disk.size() - kBlockSize);
  spoil(cluster, node, blocks);
  crash(cluster, node);

  node.may_refuse_disk = true;
  const uint64_t refusals = node.refusals;
  node.start();
  for (Time end = cluster.world.now() + 20s; node.refusals == refusals;) {
    // While some reads fail, the node says to try again, and not yet that the disk is damaged.
    if (node.computer().disk.has_misread_sectors()) end = cluster.world.now() + 20s;
    if (node.serving() || cluster.world.now() > end) break;
    co_await cluster.world.loop.sleep(10ms);
  }
  if (node.refusals == refusals || node.retired()) co_return;
  rare_path<"sim: an operator empties a disk that its node refuses">();
  node.kill();
  node.disk_was_swapped = true;
  node.computer().disk.restore({});
  cluster.note_lost_disk(node);
  node.start();
}

}  // namespace tierswap::sim
