#include "pool/manager/pool_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/deferred.h"
#include "base/rare_path.h"
#include "io/windowed_counter.h"
#include "pool/manager/dispatcher.h"
#include "pool/manager/drain.h"
#include "pool/manager/tuning.h"
#include "pool/membership/silence_log.h"
#include "pool/owners/retired_hosts.h"
#include "pool/owners/upload_permits.h"
#include "pool/recovery/catalog_repair.h"
#include "pool/recovery/counter_import.h"
#include "pool/recovery/roll_call.h"
#include "pool/repair/repair.h"
#include "pool/repair/verification.h"
#include "pool/store/changes.h"
#include "pool/store/disk_watch.h"
#include "pool/store/segment_reader.h"
#include "registry/disk_check.h"
#include "registry/retirement_watch.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

std::string names_of(const auto& nodes) {
  std::vector<std::string> names;
  for (const PoolNodeId node : nodes) names.push_back(node_name(node));
  return fmt::format("{}", fmt::join(names, ", "));
}

// The parts that exist once the journal has been replayed, each after those that it uses. The
// journal has been opened, and not yet started.
struct Manager {
  Manager(Machine machine, Journal& journal, PoolState& state, SegmentStore& store,
          DiskCheck& disk_check, const PoolNodeOptions& options)
      : loop(machine.loop),
        journal(journal),
        state(state),
        store(store),
        disk_watch(loop, machine.nvm, journal, store),
        fences(journal, state),
        grants(journal, state, store),
        catalogs(loop, machine.signer, journal, state, fences, grants),
        retired_hosts(journal, state, store, fences, grants, catalogs),
        peers(machine, options.id, options.repair_after, [this] { return grants.room(); }),
        membership(machine, journal, state, peers, options.id, options.advertise),
        silence_log(journal, state, peers),
        pairings(journal, state),
        witnesses(journal, state, membership, peers),
        host_counters(journal, state, peers),
        catch_up(loop, journal, state, store, fences, grants, catalogs, membership, peers, pairings,
                 witnesses, host_counters, machine.etcd),
        catalog_repair(loop, journal, state, membership, peers, pairings, witnesses, catch_up,
                       machine.etcd),
        rollback_check(loop, journal, state, membership, peers, witnesses, pairings, host_counters,
                       catch_up),
        third_record(loop, journal, state, peers, disk_check),
        roll_call(loop, state, membership, peers, witnesses, catch_up, disk_check),
        replicas(loop, state, store, peers),
        rebalancer(membership, store, grants, peers, replicas),
        scrub(loop, journal, state, store, grants, peers, replicas, options.scrub_interval),
        query(loop, state, peers, scrub),
        reporter(journal, state, store, grants, membership, peers, replicas, rebalancer, scrub),
        copier(loop, store, peers, scrub,
               copy_bytes_per_second(grants.capacity(), options.min_copy_bytes_per_second)),
        repair(loop, store, membership, peers, replicas, rebalancer, query, copier),
        drain(machine, journal, state, store, membership, peers, witnesses, catch_up, scrub,
              repair),
        segment_forwarder(loop, journal, state, store, fences, grants, membership, peers, replicas,
                          rebalancer, scrub),
        catalog_forwarder(journal, catalogs, membership, peers, pairings, third_record),
        borrowing(state, store, grants, peers),
        permits(loop, [this] { return peers.reachable(); }),
        host_relay(store, membership, peers, witnesses, replicas, segment_forwarder,
                   catalog_forwarder),
        owner_dispatcher(journal, state, store, fences, grants, membership, host_counters, catch_up,
                         replicas, scrub, segment_forwarder, catalog_forwarder, host_relay),
        peer_dispatcher(state, store, fences, membership, peers, pairings, witnesses, host_counters,
                        rollback_check, catch_up, scrub, reporter, segment_forwarder,
                        catalog_forwarder, borrowing),
        corruptions(loop, kRecentWindow, [this] { return scrub.ever_damaged(); }) {}

  void start() {
    const auto adopt_membership = [this] {
      peers.set_members(membership.others());
      retired_hosts.reclaim();
    };
    adopt_membership();
    silence_log.start();
    membership.follow(adopt_membership);
    catch_up.start();
    host_counters.start();
    rollback_check.start([this] { return catch_up_while_serving(); });
    roll_call.start();
    catalog_repair.start();
    disk_watch.start();
    scrub.start();
    repair.start();
    drain.start();
  }

  Task<> begin_catch_up() {
    spdlog::warn("{} has an old or empty disk", node_name(membership.self()));
    Retry retry(loop, tuning::kPoolNodeRegistryRetry);
    while (!co_await membership.refresh() || !co_await catch_up.begin()) co_await retry.wait();
  }

  Task<> catch_up_while_serving() {
    co_await begin_catch_up();
    co_await journal.durable();
    peers.set_own_term(pairings.witnessed_term());
    catch_up.start();
  }

  // A node whose disk has failed answers as one that is starting. So its peers take it for down and
  // replace its copies, and hosts write elsewhere. But it still tries to read, and what a starting
  // host asks needs only a write.
  bool disk_prevents(const pb::Request& request) const {
    if (request.has_read_segment()) return false;
    if (request.has_fence() || request.has_record_progress()) return disk_watch.syncs_hang();
    return !disk_watch.fault().empty();
  }

  // A peer that is down does not count here, although a recovery has to wait for it.
  bool has_caught_up() const {
    return !state.catching_up() && !state.is_unconfirmed() && !rollback_check.is_superseded() &&
           std::ranges::none_of(peers.reachable(),
                                [this](PoolNodeId peer) { return state.has_yet_to_hear(peer); });
  }

  std::string waiting_for() const {
    if (const std::string fault = disk_watch.fault(); !fault.empty())
      return "its disk, which " + fault;
    if (rollback_check.is_superseded()) {
      return "etcd, since its peers have heard another process under its name";
    }
    if (state.is_unconfirmed()) {
      return names_of(rollback_check.awaited()) + " to confirm its disk, after a reboot";
    }
    if (!state.catching_up() && !rollback_check.awaited().empty()) {
      return fmt::format("{}catalogs from {}, after a start",
                         rollback_check.lacks_room() ? "room for " : "",
                         names_of(rollback_check.awaited()));
    }
    if (!state.catching_up()) return drain.obstacle();
    return fmt::format("catalogs from {}, after losing data", names_of(catch_up.unheard()));
  }

  Loop& loop;
  Journal& journal;
  const PoolState& state;
  SegmentStore& store;
  DiskWatch disk_watch;

  Fences fences;
  Grants grants;
  Catalogs catalogs;
  RetiredHosts retired_hosts;

  Peers peers;
  Membership membership;
  SilenceLog silence_log;

  Pairings pairings;
  Witnesses witnesses;
  HostCounters host_counters;
  CatchUp catch_up;
  CatalogRepair catalog_repair;
  RollbackCheck rollback_check;
  ThirdRecord third_record;
  PoolRollCall roll_call;

  ReplicaTracker replicas;
  Rebalancer rebalancer;
  Scrub scrub;
  ReplicaQuery query;
  ReplicaReporter reporter;
  Copier copier;
  Repair repair;

  Drain drain;
  SegmentForwarder segment_forwarder;
  CatalogForwarder catalog_forwarder;
  Borrowing borrowing;
  UploadPermits permits;
  HostRelay host_relay;
  OwnerDispatcher owner_dispatcher;
  PeerDispatcher peer_dispatcher;
  WindowedCounter corruptions;
  Scope importing;
};

}  // namespace

Journal::Options journal_options(const PoolNodeOptions& options, uint64_t nvm_bytes) {
  return {.label = options.cluster + "/" + node_name(options.id),
          .extent_bytes = pool_extent_bytes(nvm_bytes),
          .may_grow = true};
}

struct PoolNode::Parts {
  Parts(Machine machine, PoolNodeOptions given)
      : machine(machine),
        options(std::move(given)),
        state(options.catalog_part_segments),
        journal(machine, state, journal_options(options, machine.nvm.size())),
        store(machine.loop, machine.nvm, journal, state),
        disk_check(machine, journal, node_name(options.id)) {
    disk_check.add_to_record = [this](pb::DiskRecord& record) {
      record.set_complete_since(std::max(record.complete_since(), state.complete_since()));
      manager->pairings.copy_to(record);
      manager->third_record.copy_to(record);
      record.set_certificate(options.certificate);
    };
    disk_check.on_published = [this] { manager->third_record.note_registry_answered(); };
  }

  Machine machine;
  const PoolNodeOptions options;
  PoolState state;
  Journal journal;
  SegmentStore store;
  DiskCheck disk_check;
  std::unique_ptr<Manager> manager;
  std::atomic<bool> serves_reads_off_loop = false;  // No reply need say that it is starting.
  std::atomic<uint64_t> block_bytes = 0;            // See Prechecker.
  std::unique_ptr<Server> server;
  bool has_read_disk = false;
  bool has_started = false;
  Time started_at = kNever;
  Scope scope;

  Task<Result<>> claim_number();
  Task<> check_disk();
  Task<> join_pool();
  Task<> succession_loop();
};

// Without a rollback marker, a start takes the number over from whichever process has it. So it
// first puts its certificate in the record that it has checked. Of two nodes that start with one
// number at once, only one can.
Task<Result<>> PoolNode::Parts::claim_number() {
  if (!options.check_number || machine.rollback_marker.read()) co_return {};
  Registry registry(machine.etcd);
  const std::string name = node_name(options.id);
  for (Retry retry(machine.loop, tuning::kPoolNodeRegistryRetry);; co_await retry.wait()) {
    const auto record = co_await registry.disk(name);
    if (!record) continue;
    if (record->certificate() == options.certificate) co_return {};
    if (!options.check_number(record->certificate(), "")) {
      const auto keys = co_await registry.keys(Registry::kAuthority);
      if (!keys && !failed_with(keys, Code::corrupt)) continue;
      const Result<> own =
          options.check_number(record->certificate(), keys ? keys->revocations() : "");
      if (!own) co_return own;
    }
    pb::DiskRecord claimed = *record;
    claimed.set_certificate(options.certificate);
    if (co_await registry.swap_disk(name, *record, std::move(claimed))) co_return {};
  }
}

Task<> PoolNode::Parts::check_disk() {
  const CommitCounter disk = journal.counter();
  const DiskVerdict verdict = co_await disk_check.examine(state.reboot_gaps().used_incarnation());
  Membership& membership = manager->membership;
  const bool is_new = verdict.incarnation != disk.incarnation;
  // A first start that was cut short looks like a loss. But a node joins only after it has
  // confirmed its disk, so one that never joined had nothing to lose. If the registry has only
  // forgotten that it joined, its peers will say so.
  if (verdict.lost_data && (machine.rollback_marker.read() || co_await membership.is_listed())) {
    co_await manager->begin_catch_up();
    manager->rollback_check.note_new_incarnation();
    manager->rollback_check.note_data_loss();
  } else if (is_new) {
    manager->rollback_check.note_new_incarnation();
    manager->rollback_check.note_reboot(disk, verdict.incarnation);
  }
  if (is_new) manager->host_counters.note_new_incarnation();
  journal.set_incarnation(verdict.incarnation);
  co_await journal.durable();
  co_await disk_check.confirm();
  manager->rollback_check.announce_incarnation();
}

// If the process that the peers have heard is this one's successor, the registry knows of it, and
// confirm() stops this one. Otherwise the registry has gone back, and this disk lacks what that
// process did.
//
// The need for a higher incarnation is durable before the registry issues one. A restart in between
// would otherwise take that incarnation for a successor's.
Task<> PoolNode::Parts::succession_loop() {
  RollbackCheck& rollback_check = manager->rollback_check;
  for (;;) {
    const pb::PeerCounter other = co_await rollback_check.until_superseded();
    serves_reads_off_loop = false;
    co_await disk_check.confirm(/*insist=*/true);
    rare_path<"pool node: its incarnation had been used before">();
    co_await manager->begin_catch_up();
    rollback_check.note_data_loss();
    rollback_check.note_need_for_incarnation_above(other.latest().number());
    // A joint loss that it has admitted meanwhile must outrank what older catalogs know of it.
    if (state.complete_since() > other.complete_since())
      journal.append(pool_change::complete_since(other.latest().number() + 1));
    co_await journal.durable();

    const DiskVerdict verdict = co_await disk_check.examine(other.latest().number());
    rollback_check.note_new_incarnation();
    manager->host_counters.note_new_incarnation();
    journal.set_incarnation(verdict.incarnation);
    co_await journal.durable();
    co_await disk_check.confirm();
    rollback_check.announce_incarnation();
    manager->peers.set_own_term(manager->pairings.witnessed_term());
    manager->catch_up.start();
    serves_reads_off_loop = true;
  }
}

Task<> PoolNode::Parts::join_pool() {
  Membership& membership = manager->membership;
  // A new node lacks what hosts recorded before it came, just as if it had lost that.
  if (!state.members().contains(options.id)) manager->host_counters.note_data_loss();
  Retry retry(machine.loop, tuning::kPoolNodeRegistryRetry);
  while (!membership.has_joined()) {
    const bool refreshed = (co_await membership.refresh()).has_value();
    co_await (refreshed ? journal.durable() : retry.wait());
  }
}

// Sees each request first, on the thread of its connection.
class PoolNode::ConnectionHandler {
 public:
  ConnectionHandler(PoolNode& node, Loop& thread, Server::OnLoop on_loop)
      : node_(node),
        parts_(*node.parts_),
        on_loop_(std::move(on_loop)),
        reader_(thread, parts_.state, parts_.store, parts_.machine.nvm.reader_for(thread)),
        prechecker_(thread, parts_.machine.signer, parts_.block_bytes) {}

  Task<pb::Reply> answer(std::string caller, pb::Request request) {
    if (request.has_read_segment() && !request.has_relay() && parts_.serves_reads_off_loop &&
        caller == host_name(OwnerId{request.owner()})) {
      if (auto reply = co_await reader_.try_read(request)) co_return std::move(*reply);
    }
    Precheck checked = co_await prechecker_.check(caller, request);
    co_return co_await on_loop_(
        node_.answer(std::move(caller), std::move(request), std::move(checked)));
  }

 private:
  PoolNode& node_;
  const Parts& parts_;
  const Server::OnLoop on_loop_;
  SegmentReader reader_;
  Prechecker prechecker_;
};

PoolNode::PoolNode(Machine machine, PoolNodeOptions options)
    : parts_(std::make_unique<Parts>(machine, std::move(options))) {}

// The connections' threads use `parts_` until the server has gone.
PoolNode::~PoolNode() { parts_->server.reset(); }

Task<Result<>> PoolNode::start() {
  auto& [machine, options, state, journal, store, disk_check, manager, serves_reads_off_loop,
         block_bytes, server, has_read_disk, has_started, started_at, scope] = *parts_;
  RetirementWatch retirement(machine, node_name(options.id));
  co_await retirement.first_check();
  // It answers during the replay, which can take long, or `pool rm` would take it for dead.
  server = std::make_unique<Server>(
      machine.loop, machine.network,
      [this](Loop& thread, Server::OnLoop on_loop) -> Server::Handler {
        return std::bind_front(&ConnectionHandler::answer, std::make_shared<ConnectionHandler>(
                                                               *this, thread, std::move(on_loop)));
      });
  if (const auto listening = server->listen(options.listen); !listening) co_return listening;
  if (const auto opened = co_await journal.open(); !opened) co_return opened;
  has_read_disk = true;
  block_bytes = journal.extent_bytes();

  if (const auto own = co_await parts_->claim_number(); !own) co_return own;
  if (const auto intact = co_await disk_check.consult_registry(); !intact) co_return intact;
  co_await store.claim_extents();
  manager = std::make_unique<Manager>(machine, journal, state, store, disk_check, options);
  disk_check.name_start(static_cast<uint32_t>(manager->peers.own_version().run()));
  if (const auto started = co_await journal.start(); !started) co_return started;
  co_await parts_->check_disk();
  co_await parts_->join_pool();

  manager->start();
  server->is_passing_on = [&it = *manager] {
    return (it.peers.has_slow_call() || it.peers.awaits_slow_commit() ||
            it.disk_watch.is_slow_to_commit()) &&
           it.disk_watch.fault().empty();
  };
  manager->importing.spawn(import_counters_loop(machine, journal, state, manager->peers,
                                                manager->host_counters, manager->witnesses));
  serves_reads_off_loop = true;
  scope.spawn(parts_->succession_loop());
  has_started = true;
  started_at = machine.loop.now();
  co_return {};
}

Task<pb::Reply> PoolNode::answer(std::string caller, pb::Request request, Precheck checked) {
  if (const auto& about_keys = parts_->options.answer_about_keys) {
    if (std::optional<pb::Reply> reply = about_keys(caller, request)) co_return std::move(*reply);
  }
  std::optional<Deferred<Callback>> in_window;
  if (parts_->has_started && caller == host_name(OwnerId{request.owner()})) {
    UploadPermits& permits = parts_->manager->permits;
    if (request.has_upload_permit()) co_return co_await permits.answer(std::move(request));
    in_window.emplace(co_await permits.use(request));
  }
  // Many of these in one commit would outgrow the log, however little of them is kept. They wait
  // before any check, as if they had arrived later.
  const bool is_large =
      request.has_put_catalog() || request.has_hand_over_catalog() || request.has_put_manifest();
  while (is_large && parts_->has_started && parts_->journal.next_commit_is_full())
    co_await parts_->journal.durable();
  // So does a put that would take others' room.
  if (parts_->has_started && parts_->manager->borrowing.is_needed_for(request)) {
    const OwnerId owner{request.owner()};
    if (caller == host_name(owner) || node_named(caller)) {
      const Result<> within =
          co_await parts_->manager->borrowing.check(owner, request.put_segment().data().size());
      if (!within) co_return error_reply(within.error());
    }
  }
  pb::Reply reply;
  if (!parts_->has_read_disk) {
    reply = error_reply({Code::unreachable, "it is still reading its disk"});
    reply.set_is_starting(true);
  } else if (!parts_->has_started ||
             (caller != "admin" && (parts_->manager->disk_prevents(request) ||
                                    parts_->manager->rollback_check.is_superseded()))) {
    reply = co_await answer_while_starting(parts_->state, parts_->store, std::move(caller),
                                           std::move(request));
    reply.set_is_starting(true);
  } else if (caller == "admin" && request.has_status()) {
    *reply.mutable_pool_node_status() = status();
  } else if (caller == "admin" && request.has_usage_of_host()) {
    *reply.mutable_host_usage() = usage_of(request.usage_of_host());
  } else if (caller == "admin" && request.has_verify_copies()) {
    reply = co_await verify_other_copies(parts_->machine.loop, parts_->store,
                                         parts_->manager->query, request.verify_copies());
  } else if (const auto peer = node_named(caller)) {
    reply = co_await parts_->manager->peer_dispatcher.answer(*peer, std::move(request),
                                                             std::move(checked));
  } else {
    reply = co_await parts_->manager->owner_dispatcher.answer(std::move(caller), std::move(request),
                                                              std::move(checked));
  }
  co_return reply;
}

pb::HostUsage PoolNode::usage_of(uint32_t host) const {
  return parts_->manager->retired_hosts.usage_of(host);
}

pb::PoolNodeStatus PoolNode::status() const {
  pb::PoolNodeStatus status;
  for (const auto& why : parts_->machine.etcd.unusable_records.reasons())
    status.add_unusable_evidence(why);
  if (!parts_->manager) {
    status.set_waiting_for(parts_->has_read_disk ? "etcd, to check its disk"
                                                 : "its disk to be read");
    return status;
  }
  const Manager& manager = *parts_->manager;
  status.set_disk_has_failed(!manager.disk_watch.fault().empty());
  status.set_caught_up(parts_->has_started && !status.disk_has_failed() && manager.has_caught_up());
  status.set_waiting_for(parts_->has_started ? manager.waiting_for() : "etcd, to check its disk");
  status.set_roll_call_waits_for(manager.roll_call.waiting_for());
  status.set_capacity_bytes(manager.grants.capacity());
  status.set_grantable_bytes(manager.grants.grantable());
  status.set_granted_bytes(manager.grants.granted());
  status.set_used_bytes(manager.store.used());
  status.set_single_copy_bytes(manager.replicas.single_copy_bytes());
  status.set_nvm_written_bytes(manager.journal.written_bytes());
  status.set_repaired_bytes(manager.repair.repaired_bytes());
  status.set_corrupt_segments(manager.scrub.ever_damaged());
  status.set_damaged_segments(manager.scrub.damaged_segments());
  status.mutable_recent()->set_corruptions(manager.corruptions.recent());
  for (const auto& [id, address] : manager.membership.others())
    status.add_peers(std::to_underlying(id));
  for (const PoolNodeId id : manager.rollback_check.awaited())
    status.add_awaited(std::to_underlying(id));
  for (const PoolNodeId id : manager.catch_up.unheard()) status.add_unheard(std::to_underlying(id));
  status.set_has_just_started(parts_->started_at > manager.loop.now() - tuning::kPeerLinkGrace);
  status.set_run(manager.peers.own_version().run());
  for (const InventoryVersion partner : manager.replicas.versions_in_use()) {
    if (partner.run != 0)
      (*status.mutable_partners())[std::to_underlying(partner.node)] = partner.run;
  }
  for (const auto& [id, member] : manager.state.members()) {
    if (member.state() == pb::PoolMember::LEFT) {
      member.retired() ? status.add_seen_retired(member.id())
                       : status.add_seen_drained(member.id());
      if (member.has_departure() && !manager.state.retirement_of(node_name(id))) {
        pb::SignedIncarnation& seen = *status.add_seen_departures() = member.departure();
        seen.clear_signature();
      }
    } else if (!manager.state.catching_up() && manager.state.peer_counters().contains(id)) {
      status.add_seen_staying(member.id());
    }
  }
  status.set_state(manager.membership.own_state());
  return status;
}

}  // namespace tierswap
