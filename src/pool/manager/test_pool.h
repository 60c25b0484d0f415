// For tests: a pool of simulated nodes, and hosts that speak to it message by message.
#pragma once

#include <deque>

#include "base/limits.h"
#include "format/catalog_digest.h"
#include "format/checksum.h"
#include "format/serial.h"
#include "pool/manager/pool_node.h"
#include "registry/registry.h"
#include "registry/signatures.h"
#include "rpc/peer.h"
#include "sim/computer.h"

namespace tierswap {

inline constexpr Epoch kFirstEpoch = make_epoch(1, 0);

class TestPool {
 public:
  struct Node {
    Node(sim::World& world, uint32_t id, uint64_t bytes)
        : id{id}, computer(world, node_name(this->id), bytes) {}
    ~Node() { computer.kill(); }

    PoolNodeId id;
    sim::Computer computer;
    std::unique_ptr<PoolNode> running;
  };

  explicit TestPool(uint32_t count, uint64_t bytes = 16 * kMiB, uint64_t seed = 1)
      : world(seed), bytes_(bytes) {
    while (nodes.size() < count) add_node();
    world.run_for(2s);
  }

  void add_node() {
    nodes.emplace_back(world, nodes.size(), bytes_);
    start(nodes.size() - 1);
  }
  void start(uint32_t n) {
    boot(n);
    ensure(world.run(nodes[n].running->start()).has_value(), "the node starts");
  }
  // Makes a new daemon, and leaves it to the caller to start.
  void boot(uint32_t n) {
    Node& node = nodes[n];
    kill(n);
    node.computer.boot();
    const std::string address = node_name(node.id);
    node.running = std::make_unique<PoolNode>(node.computer.machine(),
                                              PoolNodeOptions{"test", node.id, address, address});
  }
  void kill(uint32_t n) {
    nodes[n].computer.kill();
    nodes[n].running.reset();
  }
  // Stops the node, and leaves it with this disk.
  void replace_disk(uint32_t n, sim::Image image = {}) {
    kill(n);
    nodes[n].computer.disk.restore(std::move(image));
  }
  void drain(uint32_t n) {
    Registry registry(nodes[n].computer.etcd);
    const pb::PoolMember member = world.run(registry.pool_members())->at(n);
    ensure(world.run(registry.put_draining(member)).has_value(), "the registry is up");
  }
  // While this is set, no node asks another for a release, so their copies can differ.
  void keep_releases_apart(bool is_set) {
    const auto ask_for_none = [](bool is_reply, Bytes& message) {
      pb::Request request;
      if (is_reply || !request.ParseFromString(message) || !request.has_replica_query()) return;
      request.mutable_replica_query()->clear_needed_slots();
      message = request.SerializeAsString();
    };
    for (Node& node : nodes) node.computer.port.tamper = is_set ? +ask_for_none : nullptr;
  }

  pb::PoolNodeStatus status(uint32_t n) const { return nodes[n].running->status(); }
  uint64_t total(uint64_t (pb::PoolNodeStatus::*figure)() const) const {
    uint64_t sum = 0;
    for (const Node& node : nodes) sum += node.running ? (node.running->status().*figure)() : 0;
    return sum;
  }
  uint64_t used_bytes() const { return total(&pb::PoolNodeStatus::used_bytes); }
  uint64_t single_copy_bytes() const { return total(&pb::PoolNodeStatus::single_copy_bytes); }

  sim::World world;
  std::deque<Node> nodes;

 private:
  uint64_t bytes_;
};

class TestOwner {
 public:
  explicit TestOwner(TestPool& pool, uint32_t host = 0)
      : id(OwnerId{host}), computer(pool.world, host_name(host)), pool_(pool) {}

  static Serial name(uint64_t count) { return {kFirstEpoch, count}; }
  static Bytes contents(uint64_t count, uint64_t bytes = 64 * kKiB) {
    Bytes data;
    while (data.size() < bytes) data += std::to_string(checksum({}, count << 32 | data.size()));
    return data.substr(0, bytes);
  }

  // Makes it this host's request, with every signature that a host would add.
  void sign_request(pb::Request& request) {
    Signer& signer = computer.signer;
    request.set_owner(std::to_underlying(id));
    request.set_epoch(std::to_underlying(epoch));
    if (request.record_ledger().has_manifest())
      sign(signer, *request.mutable_record_ledger()->mutable_manifest());
    if (request.has_refill_segment()) {
      pb::RefillSegment& refill = *request.mutable_refill_segment();
      refill.set_generation_signature(
          sign_generation(signer, decode(refill.name()), decode(refill.generation()), summaries));
    }
    if (request.record_ledger().has_catalog()) {
      pb::CatalogUpdate& update = *request.mutable_record_ledger()->mutable_catalog();
      if (!has_base(update)) sent_ = {};
      sent_.note(update);
      update.mutable_catalog()->set_digest(sent_.digest());
      sign(signer, *update.mutable_catalog());
    }
    sign(signer, request);
  }

  pb::Reply call(uint32_t node, pb::Request request) {
    sign_request(request);
    const std::string address = node_name(PoolNodeId{node});
    Peer peer(computer.process, computer.port, address, address);
    return pool_.world.run(peer.call(std::move(request), 20s));
  }

  Result<> put(uint32_t node, uint32_t partner, uint64_t count, uint64_t bytes = 64 * kKiB,
               bool frees_space = false) {
    pb::Request request;
    pb::PutSegment& put = *request.mutable_put_segment();
    *put.mutable_name() = encode(name(count));
    put.set_data(contents(count, bytes));
    put.set_checksum(checksum(put.data()));
    put.set_partner(partner);
    put.set_frees_space(frees_space);
    put.set_last_resort(last_resort);
    return outcome(call(node, request));
  }

  Result<Bytes> read(uint32_t node, uint64_t count, uint32_t offset = 0,
                     uint32_t length = 64 * kKiB) {
    pb::Request request;
    *request.mutable_read_segment()->mutable_name() = encode(name(count));
    request.mutable_read_segment()->set_offset(offset);
    request.mutable_read_segment()->set_length(length);
    const pb::Reply reply = call(node, request);
    if (const auto read = outcome(reply); !read) return fail(read);
    return reply.data();
  }

  // The running nodes that have a right copy.
  std::vector<uint32_t> holders(uint64_t count) {
    std::vector<uint32_t> found;
    for (uint32_t n = 0; n < pool_.nodes.size(); ++n) {
      if (pool_.nodes[n].running && read(n, count) == contents(count)) found.push_back(n);
    }
    return found;
  }

  void drop(uint32_t node, uint64_t count) {
    pb::Request request;
    *request.mutable_drop_segments()->add_names() = encode(name(count));
    call(node, request);
  }

  pb::Release sign_release(uint64_t count, const Bytes& needed, Serial below = name(1)) {
    pb::Release release;
    *release.mutable_name() = encode(name(count));
    *release.mutable_below() = encode(below);
    release.set_needed(needed);
    sign(computer.signer, release);
    return release;
  }
  Result<> release(uint32_t node, const pb::Release& release) {
    pb::Request request;
    *request.mutable_release_slots()->add_releases() = release;
    return outcome(call(node, request));
  }

  pb::Credit grant(uint32_t node, uint64_t reservation, uint64_t advance) {
    pb::Request request;
    request.mutable_grant()->set_reservation_bytes(reservation);
    request.mutable_grant()->set_advance_bytes(advance);
    request.mutable_grant()->set_overbooked(overbooks);
    return call(node, request).credit();
  }

  // A catalog that lists `live`, and declares the other segments below `horizon` dead.
  static pb::CatalogUpdate catalog(uint64_t number, const std::vector<uint64_t>& live = {},
                                   uint64_t horizon = 0) {
    pb::CatalogUpdate update;
    *update.mutable_catalog()->mutable_number() = encode(name(number));
    *update.mutable_catalog()->mutable_horizon() = encode(name(horizon));
    for (const uint64_t count : live) {
      *update.mutable_catalog()->add_segments()->mutable_name() = encode(name(count));
    }
    return update;
  }

  // A catalog whose bitmaps have so many bytes in all. Each `series` lists other segments.
  static pb::CatalogUpdate catalog_of_size(uint64_t number, uint64_t bytes, uint64_t series = 0) {
    pb::CatalogUpdate update = catalog(number);
    for (uint64_t count = (series << 16) + 1; bytes > 0; ++count) {
      pb::Catalog::Segment& segment = *update.mutable_catalog()->add_segments();
      *segment.mutable_name() = encode(name(count));
      segment.set_current(Bytes(std::min<uint64_t>(bytes, kMaxSegmentSlots / 8), 'x'));
      bytes -= segment.current().size();
    }
    return update;
  }

  pb::Reply record(uint32_t node, const pb::LedgerRecord& record) {
    pb::Request request;
    *request.mutable_record_ledger() = record;
    return call(node, request);
  }

  // `conflict`: either node has refused the catalog.
  Result<> publish(uint32_t node, uint32_t other, const pb::CatalogUpdate& update) {
    pb::LedgerRecord catalog;
    *catalog.mutable_catalog() = update;
    for (const uint32_t each : {node, other}) {
      const pb::Reply reply = record(each, catalog);
      if (reply.ledger_receipt().refused_catalog()) return fail(Code::conflict);
      if (!outcome(reply)) return outcome(reply);
    }
    return {};
  }

  pb::LedgerCopy read_ledger(uint32_t node, CatalogCursor cursor = {}) {
    pb::Request request;
    *request.mutable_read_ledger()->mutable_catalog() = encode(cursor);
    return call(node, request).ledger_copy();
  }
  pb::CatalogUpdate fence(uint32_t node, CatalogCursor cursor = {}) {
    return read_ledger(node, cursor).catalog();
  }

  OwnerId id;
  Epoch epoch = kFirstEpoch;
  sim::Computer computer;

  bool overbooks = false;
  bool last_resort = false;
  SummaryDigests summaries;  // What it signs with a refill. A segment without slots has none.

 private:
  TestPool& pool_;
  SentEntries sent_;
};

}  // namespace tierswap
