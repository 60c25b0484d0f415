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
#include "pool/repair/repair.h"
#include "pool/repair/verification.h"
#include "pool/store/changes.h"
#include "pool/store/disk_watch.h"
#include "pool/store/segment_reader.h"
#include "pool/witness/boot.h"
#include "registry/retirement_watch.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

// The parts that exist once the journal has been replayed, each after those that it uses. The
// journal has been opened, and not yet started.
struct Manager {
  Manager(Machine machine, Journal& journal, PoolState& state, SegmentStore& store,
          RecordLog& record_log, const PoolNodeOptions& options)
      : loop(machine.loop),
        journal(journal),
        state(state),
        store(store),
        disk_watch(loop, machine.nvm, journal, store,
                   [this](SegmentKey key) { scrub.suspect(key); }),
        fences(journal, state),
        grants(journal, state, store),
        catalogs(loop, machine.signer, journal, state, fences, grants),
        ledgers(machine, journal, state, store, fences, catalogs, record_log),
        retired_hosts(loop, journal, state, store, fences, grants, catalogs),
        peers(machine, options.id, options.repair_after, [this] { return grants.room(); }),
        membership(machine, journal, state, options.id, options.advertise),
        silence_log(journal, state, peers),
        ledger_repair(loop, journal, state, catalogs, ledgers, membership, peers),
        catch_up(machine, journal, state, store, grants, peers, ledger_repair),
        replicas(loop, state, store, peers),
        rebalancer(membership, store, grants, peers, replicas),
        scrub(loop, journal, state, store, grants, peers, replicas, options.scrub_interval),
        query(state, peers, scrub),
        reporter(journal, state, store, grants, membership, peers, replicas, rebalancer, scrub),
        copier(loop, store, peers, scrub, copy_rate(options)),
        packer(loop, journal, state, store, grants, peers, replicas, scrub, copy_rate(options)),
        repair(loop, store, disk_watch, membership, peers, replicas, rebalancer, query, copier),
        drain(machine, state, store, membership, ledger_repair, scrub, repair),
        segment_forwarder(loop, journal, state, store, fences, grants, membership, peers, replicas,
                          rebalancer, scrub, packer),
        borrowing(state, store, grants, peers),
        permits(
            loop, [this] { return peers.reachable(); },
            [&journal] { return journal.last_seal_time(); }),
        host_relay(store, membership, peers, replicas, segment_forwarder),
        owner_dispatcher(journal, state, store, fences, grants, membership, peers, replicas, scrub,
                         packer, segment_forwarder, host_relay, ledgers),
        peer_dispatcher(state, store, fences, membership, peers, ledgers, ledger_repair, catch_up,
                        scrub, reporter, segment_forwarder, borrowing),
        corruptions(loop, kRecentWindow, [this] { return scrub.ever_damaged(); }) {}

  uint64_t copy_rate(const PoolNodeOptions& options) const {
    return copy_bytes_per_second(std::max(grants.capacity(), options.acts_as_bytes),
                                 options.min_copy_bytes_per_second);
  }

  void start() {
    const auto adopt_membership = [this] {
      peers.set_members(membership.others());
      for (const uint32_t host : state.retired_hosts()) ledgers.bypass_log(OwnerId{host});
      retired_hosts.reclaim();
    };
    peers.set_own_boot(journal.counter().incarnation, state.witness().boot());
    ledgers.roots().on_read = std::bind_front(&Peers::note_disk_records, &peers);
    adopt_membership();
    silence_log.start();
    membership.follow(adopt_membership);
    ledgers.start();
    ledger_repair.start();
    catch_up.start();
    disk_watch.start();
    scrub.start();
    packer.start();
    repair.start();
    drain.start();
  }

  Task<> begin_catch_up() {
    spdlog::warn("{} has an old or empty disk", node_name(membership.self()));
    Retry retry(loop, tuning::kPoolNodeRegistryRetry);
    while (!co_await membership.refresh() || !co_await catch_up.begin()) co_await retry.wait();
  }

  // A node whose disk has failed answers as one that is starting. So its peers take it for down and
  // replace its copies, and hosts write elsewhere. But it still tries to read, and what a starting
  // host asks needs only a write.
  bool disk_prevents(const pb::Request& request) const {
    if (request.has_read_segment()) return false;
    if (request.has_read_ledger() || request.has_record_ledger()) return disk_watch.syncs_hang();
    return !disk_watch.fault().empty();
  }

  std::string waiting_for() const {
    if (const std::string fault = disk_watch.fault(); !fault.empty())
      return "its disk, which " + fault;
    return state.catching_up() ? "its peers, after losing data" : drain.obstacle();
  }

  Loop& loop;
  Journal& journal;
  const PoolState& state;
  SegmentStore& store;
  DiskWatch disk_watch;
  std::map<uint32_t, Time> hosts_heard_at;  // For `host rm`.

  Fences fences;
  Grants grants;
  Catalogs catalogs;
  LedgerStore ledgers;
  RetiredHosts retired_hosts;

  Peers peers;
  Membership membership;
  SilenceLog silence_log;

  LedgerRepair ledger_repair;
  CatchUp catch_up;

  ReplicaTracker replicas;
  Rebalancer rebalancer;
  Scrub scrub;
  ReplicaQuery query;
  ReplicaReporter reporter;
  Copier copier;
  Packer packer;
  Repair repair;

  Drain drain;
  SegmentForwarder segment_forwarder;
  Borrowing borrowing;
  UploadPermits permits;
  HostRelay host_relay;
  OwnerDispatcher owner_dispatcher;
  PeerDispatcher peer_dispatcher;
  WindowedCounter corruptions;
};

}  // namespace

Journal::Options journal_options(const PoolNodeOptions& options, uint64_t nvm_bytes) {
  return {.label = options.cluster + "/" + node_name(options.id),
          .extent_bytes = pool_extent_bytes(std::max(nvm_bytes, options.acts_as_bytes)),
          .may_grow = true};
}

struct PoolNode::Parts {
  Parts(Machine machine, PoolNodeOptions given)
      : machine(machine),
        options(std::move(given)),
        state(options.catalog_part_segments),
        journal(machine, state, journal_options(options, machine.nvm.size())),
        store(machine.loop, machine.nvm, journal, state),
        record_log(machine, journal, state),
        boot(machine, journal, state, options.id, options.advertise, options.certificate,
             options.runs_on) {}

  Machine machine;
  const PoolNodeOptions options;
  PoolState state;
  Journal journal;
  SegmentStore store;
  RecordLog record_log;
  Boot boot;
  std::unique_ptr<Manager> manager;
  std::atomic<bool> serves_reads_off_loop = false;  // No reply need say that it is starting.
  std::atomic<uint64_t> block_bytes = 0;            // See Prechecker.
  std::unique_ptr<Server> server;
  bool has_read_disk = false;
  bool has_started = false;
  Time started_at = kNever;
  Scope scope;

  Task<Result<>> claim_number();
  Task<Result<>> check_disk();
  Task<> join_pool();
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

Task<Result<>> PoolNode::Parts::check_disk() {
  const bool has_whole_log = co_await record_log.open();
  manager->ledgers.fold_log();
  const Result<bool> has_lost_data = co_await boot.examine(has_whole_log);
  if (!has_lost_data) co_return fail(has_lost_data);
  if (*has_lost_data) co_await manager->begin_catch_up();
  co_await boot.commit();
  co_return {};
}

Task<> PoolNode::Parts::join_pool() {
  Membership& membership = manager->membership;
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
        prechecker_(thread, parts_.machine.signer, parts_.block_bytes),
        log_writer_(node.parts_->record_log, thread) {}

  Task<pb::Reply> answer(std::string caller, pb::Request request, SharedBytes segment) {
    if (request.has_read_segment() && !request.has_relay() && parts_.serves_reads_off_loop &&
        caller == host_name(OwnerId{request.owner()})) {
      if (auto reply = co_await reader_.try_read(request)) co_return std::move(*reply);
    }
    if (request.has_record_ledger() && caller == host_name(OwnerId{request.owner()})) {
      if (auto reply = co_await log_writer_.try_record(request)) co_return std::move(*reply);
    }
    Precheck checked = co_await prechecker_.check(caller, request, std::move(segment));
    co_return co_await on_loop_(
        node_.answer(std::move(caller), std::move(request), std::move(checked)));
  }

 private:
  PoolNode& node_;
  const Parts& parts_;
  const Server::OnLoop on_loop_;
  SegmentReader reader_;
  Prechecker prechecker_;
  RecordLog::Writer log_writer_;
};

PoolNode::PoolNode(Machine machine, PoolNodeOptions options)
    : parts_(std::make_unique<Parts>(machine, std::move(options))) {}

// The connections' threads use `parts_` until the server has gone.
PoolNode::~PoolNode() { parts_->server.reset(); }

Task<Result<>> PoolNode::start() {
  auto& [machine, options, state, journal, store, record_log, boot, manager, serves_reads_off_loop,
         block_bytes, server, has_read_disk, has_started, started_at, scope] = *parts_;
  RetirementWatch retirement(machine, node_name(options.id));
  co_await retirement.first_check();
  // It answers during the replay, which can take long, or `pool rm` would take it for dead.
  server = std::make_unique<Server>(
      machine.loop, machine.network,
      [this](Loop& thread, Server::OnLoop on_loop) -> Server::ThreadHandler {
        return std::bind_front(&ConnectionHandler::answer, std::make_shared<ConnectionHandler>(
                                                               *this, thread, std::move(on_loop)));
      });
  if (const auto listening = server->listen(options.listen); !listening) co_return listening;
  if (const auto opened = co_await journal.open(); !opened) co_return opened;
  has_read_disk = true;
  block_bytes = journal.extent_bytes();

  if (const auto own = co_await parts_->claim_number(); !own) co_return own;
  if (const auto intact = co_await boot.check_for_damage(); !intact) co_return intact;
  co_await store.claim_extents();
  record_log.claim_extents();
  manager = std::make_unique<Manager>(machine, journal, state, store, record_log, options);
  if (const auto started = co_await journal.start(); !started) co_return started;
  if (const auto checked = co_await parts_->check_disk(); !checked) co_return checked;
  co_await parts_->join_pool();

  manager->start();
  server->is_passing_on = [&it = *manager] {
    return (it.peers.has_slow_call() || it.peers.awaits_slow_commit() ||
            it.disk_watch.is_slow_to_commit()) &&
           it.disk_watch.fault().empty();
  };
  serves_reads_off_loop = true;
  has_started = true;
  started_at = machine.loop.now();
  co_return {};
}

Task<pb::Reply> PoolNode::answer(std::string caller, pb::Request request, Precheck checked) {
  if (const auto& about_keys = parts_->options.answer_about_keys) {
    if (std::optional<pb::Reply> reply = about_keys(caller, request)) co_return std::move(*reply);
  }
  if (const auto host = host_named(caller); host && parts_->manager)
    parts_->manager->hosts_heard_at[*host] = parts_->machine.loop.now();
  std::optional<Deferred<Callback>> in_window;
  if (parts_->has_started && caller == host_name(OwnerId{request.owner()})) {
    if (request.has_grant()) parts_->manager->repair.note_reached_by(OwnerId{request.owner()});
    UploadPermits& permits = parts_->manager->permits;
    if (request.has_upload_permit()) {
      pb::Reply reply = co_await permits.answer(std::move(request));
      if (reply.has_permit()) parts_->manager->host_relay.introduce(*reply.mutable_permit());
      co_return reply;
    }
    if (request.has_return_permit()) {
      permits.take_back(OwnerId{request.owner()}, PoolNodeId{request.return_permit()});
      co_return {};
    }
    in_window.emplace(co_await permits.use(request, checked.bytes));
  }
  // Many of these in one commit would outgrow the log, however little of them is kept. They wait
  // before any check, as if they had arrived later.
  while ((request.has_record_ledger() || request.has_release_slots()) && parts_->has_started &&
         parts_->journal.next_commit_is_full())
    co_await parts_->journal.durable();
  // So does a put that would take others' room.
  if (parts_->has_started && parts_->manager->borrowing.is_needed_for(request, checked.bytes)) {
    const OwnerId owner{request.owner()};
    if (caller == host_name(owner) || node_named(caller)) {
      const Result<> within = co_await parts_->manager->borrowing.check(owner, checked.bytes);
      if (!within) co_return error_reply(within.error());
    }
  }
  pb::Reply reply;
  if (!parts_->has_read_disk) {
    reply = error_reply({Code::unreachable, "it is still reading its disk"});
    reply.set_is_starting(true);
  } else if (!parts_->has_started ||
             (caller != "admin" && parts_->manager->disk_prevents(request))) {
    if (parts_->has_started) parts_->manager->repair.recount_while_disk_hangs();
    reply = co_await answer_while_starting(parts_->state, parts_->store, std::move(caller),
                                           std::move(request));
    reply.set_is_starting(true);
  } else if (caller == "admin" && request.has_status()) {
    *reply.mutable_pool_node_status() = status();
  } else if (caller == "admin" && request.has_usage_of_host()) {
    *reply.mutable_host_usage() = usage_of(request.usage_of_host());
  } else if (caller == "admin" && !request.read_ledger().vm_name().empty()) {
    reply = co_await parts_->manager->ledgers.read(OwnerId{}, request.read_ledger());
  } else if (caller == "admin" && request.has_verify_copies()) {
    reply = co_await verify_other_copies(parts_->machine.loop, parts_->store,
                                         parts_->manager->disk_watch, parts_->manager->query,
                                         request.verify_copies());
  } else if (caller == "admin" && request.has_read_single_copies()) {
    reply = co_await read_single_copies(parts_->store, parts_->manager->replicas,
                                        parts_->manager->scrub, request.read_single_copies());
  } else if (const auto peer = node_named(caller)) {
    if (request.has_usage_of_host())
      parts_->manager->repair.note_borrower(OwnerId{request.usage_of_host()});
    reply = co_await parts_->manager->peer_dispatcher.answer(*peer, std::move(request),
                                                             std::move(checked));
  } else {
    reply = co_await parts_->manager->owner_dispatcher.answer(std::move(caller), std::move(request),
                                                              std::move(checked));
    if (reply.has_credit())
      reply.mutable_credit()->set_is_slow(parts_->manager->disk_watch.was_slow_to_commit());
  }
  co_return reply;
}

pb::HostUsage PoolNode::usage_of(uint32_t host) const {
  const auto& manager = *parts_->manager;
  pb::HostUsage usage = manager.retired_hosts.usage_of(host);
  if (const auto heard = manager.hosts_heard_at.find(host); heard != manager.hosts_heard_at.end())
    usage.set_heard_ms_ago((manager.loop.now() - heard->second) / 1ms);
  return usage;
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
  status.set_disk_is_slow(manager.disk_watch.has_long_been_slow());
  status.set_caught_up(parts_->has_started && !status.disk_has_failed() &&
                       !manager.state.catching_up());
  status.set_waiting_for(parts_->has_started ? manager.waiting_for() : "etcd, to check its disk");
  status.set_capacity_bytes(manager.grants.capacity());
  status.set_grantable_bytes(manager.grants.grantable());
  status.set_granted_bytes(manager.grants.granted());
  status.set_used_bytes(manager.store.used());
  status.set_single_copy_bytes(manager.replicas.single_copy_bytes());
  status.set_nvm_written_bytes(manager.journal.written_bytes() +
                               parts_->record_log.written_bytes());
  status.set_repaired_bytes(manager.repair.repaired_bytes());
  status.set_corrupt_segments(manager.scrub.ever_damaged());
  status.set_damaged_segments(manager.scrub.damaged_segments());
  status.mutable_recent()->set_corruptions(manager.corruptions.recent());
  for (const auto& [id, address] : manager.membership.others())
    status.add_peers(std::to_underlying(id));
  for (const PoolNodeId id : manager.peers.all()) {
    if (!manager.peers.has_ever_answered(id)) {
      status.add_awaited(std::to_underlying(id));
    } else if (!manager.peers.present().contains(id)) {
      status.add_absent(std::to_underlying(id));
    }
  }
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
    } else if (manager.state.recovery_phase() == pb::WHOLE) {
      status.add_seen_staying(member.id());
    }
  }
  status.set_state(manager.membership.own_state());
  return status;
}

}  // namespace tierswap
