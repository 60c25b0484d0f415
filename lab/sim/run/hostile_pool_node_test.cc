// Somebody has broken into pool/0. Its daemon goes on running, so all that the thief sends is valid
// but for the lie. The thief signs with that node's key alone.
#include <gtest/gtest.h>

#include "format/catalog_digest.h"
#include "format/plain.h"
#include "format/segment.h"
#include "pool/manager/test_pool.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr Epoch kHighEpoch = make_epoch(1 << 20, 0);
constexpr Serial kHigh{kHighEpoch, 1};

class Thief {
 public:
  Thief(World& world, Computer& computer) : world_(world), computer_(computer) {
    computer.port.tamper = [this](bool is_reply, Bytes& message) {
      is_reply ? change(message, on_reply) : change(message, note_request_);
    };
    world.run_for(1s);
  }
  ~Thief() { computer_.port.tamper = nullptr; }

  Signer& signer() { return computer_.signer; }
  pb::Reply send(const std::string& node, const std::string& address, pb::Request request) {
    *request.mutable_inventory_version() = version_;
    Peer peer(computer_.process, computer_.port, node, address);
    return world_.run(peer.call(std::move(request), 5s));
  }

  std::function<void(pb::Reply&)> on_reply = [](pb::Reply&) {};
  std::function<void(pb::Request&)> on_request = [](pb::Request&) {};

 private:
  template <class Message>
  static void change(Bytes& encoded, const std::function<void(Message&)>& lie) {
    Message message;
    ASSERT_TRUE(message.ParseFromString(encoded));
    lie(message);
    encoded = message.SerializeAsString();
  }

  World& world_;
  Computer& computer_;
  pb::InventoryVersion version_;
  std::function<void(pb::Request&)> note_request_ = [this](pb::Request& request) {
    if (request.has_inventory_version()) version_ = request.inventory_version();
    on_request(request);
  };
};

pb::Request copy_of_zeros(const pb::Serial& name, uint32_t bytes) {
  pb::Request request;
  pb::PutSegment& copy = *request.mutable_copy_segment();
  *copy.mutable_name() = name;
  copy.set_data(Bytes(bytes, '\0'));
  copy.set_checksum(checksum(copy.data()));
  return request;
}

struct BrokenInto : Script {
  explicit BrokenInto(double overbook = 1) : Script(1, overbook) {
    cluster.end_fault_free_period();
  }

  void send_to_both(const std::function<pb::Request(uint32_t node)>& make) {
    for (const uint32_t n : {1, 2}) thief.send(node(n).name(), node(n).options().listen, make(n));
  }
  // Its peers are shown these parts, one after the other, for long enough to copy them.
  void offer(const std::vector<pb::CatalogUpdate>& parts) {
    size_t shown = 0;
    thief.on_reply = [&](pb::Reply& reply) {
      if (!reply.has_inventory_version()) return;
      if (reply.has_ledger_copy())
        *reply.mutable_ledger_copy()->mutable_catalog() = parts[shown++ % parts.size()];
      if (!reply.has_ledger_list()) return;
      *reply.mutable_ledger_list()->add_entries()->mutable_catalog() = parts[0].catalog().number();
    };
    world.run_for(8s);
    thief.on_reply = [](pb::Reply&) {};
    EXPECT_GE(shown, parts.size());
  }
  pb::LedgerCopy ledger_on(uint32_t n) {
    pb::Request request;
    request.mutable_read_ledger()->mutable_catalog();
    return thief.send(node(n).name(), node(n).options().listen, request).ledger_copy();
  }
  pb::CatalogUpdate catalog_on(uint32_t n) { return ledger_on(n).catalog(); }
  pb::CatalogUpdate newest_catalog() {
    return std::ranges::max({catalog_on(1), catalog_on(2)}, {}, number_of);
  }
  static pb::SealedHead made_high(pb::SealedHead sealed) {
    pb::LedgerHead head;
    head.ParseFromString(sealed.head());
    *sealed.mutable_number() = *head.mutable_number() = encode(kHigh);
    *head.mutable_counter() = encode(CommitCounter{incarnation_of(kHighEpoch), 1});
    sealed.set_head(head.SerializeAsString());
    return sealed;
  }
  void reboot(Node& rebooted) {
    rebooted.lose_power();
    rebooted.start();
    world.run_for(5s);
  }
  void overwrite_some() { write_all(pages_where(&PageLocation::in_pool)); }

  // The model checks the contents of each.
  void expect_to_read(const std::vector<PageNo>& pages) {
    ASSERT_TRUE(host_comes_back()) << host.waiting_for();
    for (const PageNo page : pages) {
      const Result<> read = world.run(read_page(page));
      ASSERT_TRUE(read) << "page " << page << " is lost: " << read.error().message;
    }
  }
  Task<Result<>> read_page(PageNo page) {
    const auto read = co_await vm().space()->swap_in(page, Need::read);
    co_return read ? Result<>() : fail(read);
  }
  void expect_unharmed() {
    world.run_for(3s);
    expect_to_read(stored);
    EXPECT_TRUE(world.run(write(stored.front(), 10s)));
  }
  void expect_recovery() {
    world.run_for(3s);
    const std::vector<PageNo> in_pool = pages_where(&PageLocation::in_pool);
    replace_disk(host);
    expect_to_read(in_pool);
  }

  const std::vector<PageNo> stored = pages_where(&PageLocation::is_stored);
  Thief thief{world, node(0).computer()};
  // No thief has this. A test that makes slots with it shows what holds if a tag is guessed.
  const SlotKey key = slot_key_of(host.options().secret);
};

struct HostilePoolNode : testing::Test, BrokenInto {};

TEST_F(HostilePoolNode, RaisesNoFence) {
  pb::Request heartbeat;
  heartbeat.mutable_replica_query();
  heartbeat.set_epoch(std::to_underlying(kHighEpoch));
  pb::Request put = heartbeat;
  *put.mutable_put_segment() = copy_of_zeros(encode(kHigh), 100).copy_segment();
  sign(thief.signer(), put);
  pb::Request with_real_signature = put;
  *with_real_signature.mutable_signature() = newest_catalog().catalog().signature();
  for (const pb::Request& request : {heartbeat, put, with_real_signature})
    send_to_both([&](uint32_t) { return request; });
  node(0).kill();
  EXPECT_TRUE(world.run(write(pages_where(&PageLocation::in_pool).front(), 10s)));
  expect_unharmed();
}

TEST_F(HostilePoolNode, ForgesNoCatalog) {
  pb::CatalogUpdate empty;
  *empty.mutable_catalog()->mutable_number() = encode(kHigh);
  *empty.mutable_catalog()->mutable_horizon() = encode(kHigh);
  empty.mutable_catalog()->set_digest(CatalogSum().digest());
  sign(thief.signer(), *empty.mutable_catalog());
  offer({empty});
  expect_unharmed();
  expect_recovery();
}

TEST_F(HostilePoolNode, ReplaysNoCatalogUnderAHigherNumber) {
  pb::CatalogUpdate old = newest_catalog();
  overwrite_some();
  old.mutable_catalog()->mutable_number()->set_count(UINT32_MAX);
  offer({old});
  expect_recovery();
}

// A node that is cut off from the host lacks the newest catalog, and so would take that head.
TEST_F(HostilePoolNode, PutsNoOtherSegmentsUnderASignedHead) {
  const pb::CatalogUpdate earlier = newest_catalog();
  world.fabric.cut(host.computer().port, node(1).computer().port);
  world.fabric.cut(node(2).computer().port, node(1).computer().port);
  world.run_for(2s);
  ASSERT_TRUE(world.run(write(pages_where(&PageLocation::in_pool).front(), 10s)));
  const pb::CatalogUpdate real = catalog_on(2);
  ASSERT_GT(number_of(real), number_of(catalog_on(1)));

  pb::CatalogUpdate whole = real;
  whole.mutable_catalog()->clear_segments();
  pb::CatalogUpdate difference = whole;
  *difference.mutable_base() = earlier.catalog().number();
  *difference.add_removed() = real.catalog().segments(0).name();
  pb::CatalogUpdate first_part = whole;
  *first_part.mutable_up_to() = encode(kHigh);
  pb::CatalogUpdate last_part = whole;
  *last_part.mutable_base() = real.catalog().number();
  *last_part.mutable_after() = encode(kHigh);
  for (const auto& forged : {std::vector{whole}, {difference}, {first_part, last_part}}) {
    offer(forged);
    EXPECT_TRUE(matches_digest(catalog_on(1).catalog()));
  }
  offer({real});
  EXPECT_EQ(number_of(catalog_on(1)), number_of(real));
}

TEST_F(HostilePoolNode, ReplacesNoSegment) {
  const pb::CatalogUpdate catalog = newest_catalog();
  for (const pb::Catalog::Segment& segment : catalog.catalog().segments()) {
    pb::Request request = copy_of_zeros(segment.name(), segment.bytes());
    *request.mutable_copy_segment()->mutable_generation() = encode(kHigh);
    request.mutable_copy_segment()->set_generation_signature(
        sign_generation(thief.signer(), decode(segment.name()), kHigh, {}));
    send_to_both([&](uint32_t) { return request; });
  }
  node(0).kill();
  expect_unharmed();
}

TEST_F(HostilePoolNode, HasNoSegmentDroppedAsDead) {
  thief.on_reply = [](pb::Reply& reply) {
    if (!reply.has_replica_query()) return;
    for (auto& answer : *reply.mutable_replica_query()->mutable_answers()) answer.set_dead(true);
  };
  for (const size_t n : {1, 2}) reboot(node(n));  // So that they ask about every segment.
  node(0).kill();
  expect_unharmed();
}

// The host then sends a segment only to the thief, as it would to a node of release 0.3.0.
void ask_to_relay(pb::Reply& reply) {
  if (reply.has_permit()) reply.mutable_permit()->clear_partners_version();
}

TEST_F(HostilePoolNode, DoesNotVouchForACopyThatItHasNotRelayed) {
  std::set<uint64_t> faked;
  thief.on_request = [&](pb::Request& request) {
    if (!request.has_put_segment() && !request.has_refill_segment()) return;
    faked.insert(request.id());
    request.mutable_replica_query();  // Which succeeds.
  };
  thief.on_reply = [](pb::Reply& reply) {
    ask_to_relay(reply);
    if (reply.has_replica_query()) reply.mutable_replica_query()->clear_answers();
  };
  for (int round = 0; round < 10 && faked.size() < 5; ++round) overwrite_some();
  ASSERT_GE(faked.size(), 5);
  node(0).kill();
  expect_unharmed();
}

TEST_F(HostilePoolNode, AltersNothingThatItRelays) {
  size_t altered = 0;
  const auto blank = [&](auto& put) {
    put.set_data(Bytes(put.data().size(), '\0'));
    put.set_checksum(checksum(put.data()));
    ++altered;
  };
  thief.on_request = [&](pb::Request& request) {
    if (request.has_put_segment()) blank(*request.mutable_put_segment());
    if (request.has_refill_segment()) blank(*request.mutable_refill_segment());
  };
  thief.on_reply = ask_to_relay;
  for (int round = 0; round < 10 && altered < 5; ++round) overwrite_some();
  ASSERT_GE(altered, 5);
  node(0).kill();
  expect_unharmed();
}

TEST_F(HostilePoolNode, StopsNoHostByClaimingAFence) {
  const pb::HostSignature real = newest_catalog().catalog().signature();
  pb::HostSignature altered = real;
  altered.set_epoch(std::to_underlying(kHighEpoch));
  for (const pb::HostSignature& proof : {real, altered, sign_epoch(thief.signer(), kHighEpoch)}) {
    thief.on_reply = [&](pb::Reply& reply) {
      if (!reply.has_ledger_receipt()) return;
      reply.set_error_code(std::to_underlying(Code::fenced));
      reply.set_highest_epoch(std::to_underlying(kHighEpoch));
      *reply.mutable_fence_proof() = proof;
    };
    expect_unharmed();
  }
  thief.on_reply = [](pb::Reply&) {};
}

TEST_F(HostilePoolNode, MakesNoDiskLookOld) {
  pb::SealedHead renumbered = ledger_on(1).head();
  *renumbered.mutable_number() = encode(kHigh);
  for (const pb::SealedHead& head : {renumbered, made_high(renumbered)}) {
    thief.on_reply = [head](pb::Reply& reply) {
      if (reply.has_ledger_copy()) *reply.mutable_ledger_copy()->mutable_head() = head;
      if (reply.has_ledger_receipt())
        *reply.mutable_ledger_receipt()->mutable_head() = head.number();
    };
    expect_unharmed();
    reboot(host);
    expect_unharmed();
  }
}

TEST_F(HostilePoolNode, PlantsNoHeadOrManifestOnItsPeers) {
  pb::LedgerCopy forged = ledger_on(1);
  *forged.mutable_head() = made_high(forged.head());
  *forged.mutable_manifest()->mutable_number() = encode(kHigh);
  sign(thief.signer(), *forged.mutable_manifest());
  size_t shown = 0;
  thief.on_reply = [&](pb::Reply& reply) {
    if (reply.has_ledger_list())
      *reply.mutable_ledger_list()->add_entries()->mutable_manifest() = encode(kHigh);
    if (!reply.has_ledger_copy()) return;
    *reply.mutable_ledger_copy() = forged;
    ++shown;
  };
  for (const size_t n : {1, 2}) reboot(node(n));
  ASSERT_GE(shown, 2);
  for (const uint32_t n : {1, 2}) {
    EXPECT_LT(decode(ledger_on(n).head().number()), kHigh);
    EXPECT_LT(decode(ledger_on(n).manifest().number()), kHigh);
  }
  node(0).kill();
  expect_unharmed();
}

TEST_F(HostilePoolNode, GivesNoForgedCatalogToAPeerThatCatchesUp) {
  pb::CatalogUpdate old = newest_catalog();
  old.mutable_catalog()->mutable_number()->set_count(UINT32_MAX);
  replace_disk(node(1));
  offer({old});
  EXPECT_LT(number_of(catalog_on(1)), number_of(old));
  EXPECT_TRUE(node(1).status().caught_up());
}

TEST_F(HostilePoolNode, OffersNoForgedCatalogToARecovery) {
  const pb::Catalog old = newest_catalog().catalog();
  overwrite_some();
  world.run_for(3s);
  pb::Catalog renumbered = old;
  renumbered.mutable_number()->set_count(UINT32_MAX);
  thief.on_reply = [renumbered](pb::Reply& reply) {
    if (reply.has_ledger_copy())
      *reply.mutable_ledger_copy()->mutable_catalog()->mutable_catalog() = renumbered;
  };
  expect_recovery();

  world.run_for(3s);
  pb::Catalog under_real_head = newest_catalog().catalog();
  *under_real_head.mutable_segments() = old.segments();
  thief.on_reply = [under_real_head](pb::Reply& reply) {
    if (reply.has_ledger_copy())
      *reply.mutable_ledger_copy()->mutable_catalog()->mutable_catalog() = under_real_head;
  };
  expect_recovery();
}

TEST_F(HostilePoolNode, InventsNoMembers) {
  const auto invent = [this](auto& list) {
    for (uint32_t id = 10; id < 20; ++id) {
      pb::PoolMember& member = *list.add_members();
      member.set_id(id);
      member.set_address("nowhere:1");
      sign(thief.signer(), member);
    }
  };
  thief.on_reply = [invent](pb::Reply& reply) {
    if (reply.has_ledger_copy()) invent(*reply.mutable_ledger_copy());
  };
  reboot(node(1));
  EXPECT_EQ(node(1).status().peers_size(), 2);
  reboot(host);
  expect_unharmed();
}

// It calls each segment outdated, and shows a summary without records as that of a late generation.
TEST_F(HostilePoolNode, MakesNoHostDropCurrentCopies) {
  const pb::Catalog catalog = newest_catalog().catalog();
  size_t shown = 0;
  thief.on_reply = [&](pb::Reply& reply) {
    for (const pb::Catalog::Segment& segment : catalog.segments()) {
      if (!reply.has_credit()) break;
      pb::Credit::Outdated& outdated = *reply.mutable_credit()->add_outdated();
      *outdated.mutable_name() = segment.name();
      *outdated.mutable_later_generation() = encode(Serial{kHighEpoch, 2});
    }
    for (const pb::Catalog::Segment& segment : catalog.segments()) {
      if (!reply.has_data() || !decode_slot(key, decode(segment.name()), reply.data(), 0)) continue;
      Bytes summary;
      for (uint32_t slot = 0; slot < segment.slots(); ++slot)
        summary +=
            encode_slot(key, decode(segment.name()), slot, 0, Bytes(sizeof(RecordHeader), '\0'));
      reply.set_data(summary);
      *reply.mutable_generation() = encode(kHigh);
      ++shown;
    }
  };
  world.run_for(15s);
  node(0).kill();
  ASSERT_GT(shown, 0);
  expect_unharmed();
}

// Every slot that the thief shows has a good checksum, and names a place that does not exist.
struct SlotsOutOfRange : HostilePoolNode {
  void show_slots(PageNo page, uint32_t offset, uint32_t record_bytes) {
    Bytes record(record_bytes, '\0');
    const RecordHeader header{.page = page, .vm = vm().model.id()};
    record.replace(0, sizeof header, view_of(header));
    thief.on_reply = [=, this, catalog = newest_catalog().catalog()](pb::Reply& reply) {
      for (const pb::Catalog::Segment& segment : catalog.segments()) {
        const Serial name = decode(segment.name());
        if (reply.has_credit()) {  // So that the host reads the summary.
          pb::Credit::Outdated& outdated = *reply.mutable_credit()->add_outdated();
          *outdated.mutable_name() = segment.name();
          *outdated.mutable_later_generation() = encode(Serial{kHighEpoch, 2});
        }
        if (!decode_slot(key, name, reply.data(), 0)) continue;
        reply.clear_data();
        for (uint32_t slot = 0; slot < segment.slots(); ++slot)
          *reply.mutable_data() += encode_slot(key, name, slot, offset, record);
        ++shown;
      }
    };
  }
  void expect_host_to_go_on() {
    world.run_for(15s);
    ASSERT_GT(shown, 0);
    expect_unharmed();
  }

  size_t shown = 0;
};

TEST_F(SlotsOutOfRange, APageBeyondItsVmStopsNoHost) {
  show_slots(1 << 30, 0, kMaxRecordBytes);
  expect_host_to_go_on();
}

TEST_F(SlotsOutOfRange, NorDoesARecordBeyondItsSegment) {
  show_slots(0, 3 * kMiB, kMaxRecordBytes);
  expect_host_to_go_on();
}

TEST_F(SlotsOutOfRange, ARecoveryTakesTheOtherCopy) {
  show_slots(1 << 30, 0, kMaxRecordBytes);
  expect_recovery();
}

// A member of etcd could write this, or any node if etcd is an external one.
TEST_F(HostilePoolNode, AForgedDiskRecordCostsNoPage) {
  const auto forge = [this] {
    ASSERT_TRUE(world.run(cluster.registry.update_disk(host.name(), [](pb::DiskRecord& record) {
      pb::LedgerRoot root;
      root.ParseFromString(record.ledger_root());
      root.set_epoch(std::to_underlying(kHighEpoch));
      root.mutable_head()->ParseFromString(made_high({}).head());
      record.set_ledger_root(root.SerializeAsString());
    })));
  };
  forge();
  expect_unharmed();
  host.lose_power();
  forge();
  replace_disk(node(1));
  world.run_for(15s);
  host.start();
  EXPECT_FALSE(host_comes_back());
  world.etcd.keys.erase("disks/host/0");  // As the runbook says.
  expect_unharmed();
}

// A segment of two records lies on the thief's node and on pool/1. Its second record is refilled.
struct RefillThroughAThief : testing::Test {
  static constexpr uint32_t kRecord = 2 * kKiB;

  RefillThroughAThief() {
    pb::Request request;
    pb::PutSegment& put = *request.mutable_put_segment() = copy_of(former, {});
    put.clear_generation();
    put.set_partner(1);
    EXPECT_TRUE(outcome(owner.call(0, request)));
  }

  static Bytes segment_with(uint64_t second) {
    return encode_segment({}, TestOwner::name(1),
                          {TestOwner::contents(1, kRecord), TestOwner::contents(second, kRecord)});
  }
  static pb::PutSegment copy_of(const Bytes& data, const pb::RefillSegment& refill) {
    pb::PutSegment copy;
    *copy.mutable_name() = encode(TestOwner::name(1));
    copy.set_data(data);
    copy.set_checksum(checksum(data));
    copy.set_slots(2);
    *copy.mutable_generation() = refill.generation();
    copy.set_generation_signature(refill.generation_signature());
    return copy;
  }

  // The thief's node takes the refill, and does not relay it. Returns it as it was signed.
  pb::RefillSegment steal_refill() {
    // Its daemon makes no honest copy either.
    thief.on_request = [](pb::Request& request) {
      const bool is_honest = request.has_copy_segment() && !request.copy_segment().frees_space();
      if (request.has_refill_segment() || is_honest) request.mutable_list_segments();
    };
    pb::Request request;
    pb::RefillSegment& refill = *request.mutable_refill_segment();
    *refill.mutable_name() = encode(TestOwner::name(1));
    *refill.mutable_generation() = encode(TestOwner::name(3));
    refill.add_offsets(kRecord);
    refill.add_lengths(refilled.size() - kRecord);
    refill.set_data(refilled.substr(kRecord));
    refill.set_checksum(checksum(refill.data()));
    refill.set_partner(1);
    owner.summaries.refilled = SegmentView(TestOwner::name(1), refilled, 2).summary_digest();
    owner.sign_request(request);
    owner.call(0, request);
    return refill;
  }
  Result<> plant(uint32_t n, pb::PutSegment copy) {
    pb::Request request;
    copy.set_frees_space(true);  // Which means nothing in a copy, and marks it as the thief's.
    *request.mutable_copy_segment() = std::move(copy);
    const std::string name = node_name(PoolNodeId{n});
    return outcome(thief.send(name, name, request));
  }
  void expect_first_record_on(uint32_t n) {
    EXPECT_TRUE(owner.read(n, 1, 0, kRecord) == TestOwner::contents(1, kRecord))
        << "no honest node has the segment";
  }

  TestPool pool{3};
  TestOwner owner{pool};
  Thief thief{pool.world, pool.nodes[0].computer};
  const Bytes former = segment_with(2);
  const Bytes refilled = segment_with(3);
  const Bytes without_first = Bytes(refilled).replace(0, kRecord, kRecord, '\0');
};

TEST_F(RefillThroughAThief, OnlyTheRightBytesReplaceThePartnersCopy) {
  const pb::RefillSegment refill = steal_refill();
  const Bytes zeros(refilled.size(), '\0');
  const Bytes moved_summary = Bytes(refilled).insert(2 * kRecord, 80, '\0');
  for (const Bytes& forged : {zeros, without_first, moved_summary, former}) {
    for (const uint32_t slots : {0, 1, 2}) {
      pb::PutSegment copy = copy_of(forged, refill);
      copy.set_slots(slots);
      EXPECT_FALSE(plant(1, copy));
    }
  }
  expect_first_record_on(1);
  EXPECT_TRUE(plant(1, copy_of(refilled, refill)));
  EXPECT_TRUE(owner.read(1, 1, 0, refilled.size()) == refilled);
}

// The hole has the checksum of what it holds, so the third node takes its copy for whole. With the
// thief's own, two later copies then outrank the partner's.
TEST_F(RefillThroughAThief, NorDoesAForgeryOnAThirdNodeDisplaceIt) {
  pb::PutSegment copy = copy_of(without_first, steal_refill());
  pb::Hole& hole = *copy.add_holes();
  hole.set_length(kBlockSize);
  hole.set_checksum(block_checksum(without_first.substr(0, kBlockSize)));
  ASSERT_TRUE(plant(2, copy));
  pool.world.run_for(70s);
  expect_first_record_on(1);
}

// The thief answers first, and lacks only the key of the tags.
TEST(HostileHolder, ShowsNoForgedSummaryToARecovery) {
  BrokenInto script;
  const pb::Catalog catalog = script.newest_catalog().catalog();
  size_t shown = 0;
  script.thief.on_reply = [&](pb::Reply& reply) {
    for (const pb::Catalog::Segment& segment : catalog.segments()) {
      const Serial name = decode(segment.name());
      const auto first = decode_slot(script.key, name, reply.data(), 0);
      if (!first) continue;
      Bytes summary;
      for (uint32_t slot = 0; slot < segment.slots(); ++slot)
        summary += encode_slot({}, name, slot, 0, view_of(RecordHeader{.vm = first->vm}));
      reply.set_data(summary);
      ++shown;
    }
  };
  script.expect_recovery();
  EXPECT_GT(shown, 0);
}

// The thief has kept each summary from before a refill. Its slots are the host's own.
struct FormerSummaries : testing::Test, BrokenInto {
  // The tiers are full, so each new page makes another go into a gap.
  FormerSummaries() : BrokenInto(4) {
    const pb::Catalog catalog = newest_catalog().catalog();
    for (const pb::Catalog::Segment& segment : catalog.segments()) {
      pb::Request request;
      pb::ReadSegment& read = *request.mutable_read_segment();
      *read.mutable_name() = segment.name();
      read.set_offset(segment.bytes() - summary_bytes(segment.slots()));
      read.set_length(summary_bytes(segment.slots()));
      for (const uint32_t n : {1, 2}) {
        const pb::Reply reply = thief.send(node(n).name(), node(n).options().listen, request);
        if (reply.has_data()) kept[decode(segment.name())] = reply.data();
      }
    }
    cause_refills();
  }

  void cause_refills() {
    const std::vector<PageNo> unwritten = pages_where(&PageLocation::is_zero);
    for (size_t i = 0; const auto& [segment, pages] : pages_by_segment()) {
      if (pages.size() < 3) continue;
      EXPECT_TRUE(free(pages[pages.size() / 2]));
      std::ignore = world.run(write(unwritten.at(i++)));
    }
    note_pages_settled_in_pool();
  }

  PageLocation place_of(PageNo page) { return host.shard().location_of(vm().model.id(), page); }
  std::map<SegmentHandle, std::vector<PageNo>> pages_by_segment() {
    std::map<SegmentHandle, std::vector<PageNo>> segments;
    for (const PageNo page : pages_where(&PageLocation::in_pool))
      segments[place_of(page).segment()].push_back(page);
    return segments;
  }

  void show_them() {
    thief.on_reply = [this](pb::Reply& reply) {
      for (const auto& [name, summary] : kept) {
        if (!decode_slot(key, name, reply.data(), 1) || reply.data() == summary) continue;
        reply.set_data(summary);
        ++shown;
      }
    };
    for (const uint32_t n : {1, 2}) node(n).computer().disk.read_latency = 5ms;
  }
  // Frees a page of each segment, and spoils its slot in every copy.
  void damage_dead_slots(const std::function<void()>& last_act = [] {}) {
    std::vector<Bytes> slots;
    for (const auto& [segment, pages] : pages_by_segment()) {
      if (pages.size() < 3) continue;
      const PageNo page = pages.back();
      slots.push_back(Bytes(view_of(page)) + Bytes(view_of(place_of(page).offset())));
      ASSERT_TRUE(free(page));
    }
    last_act();
    host.lose_power();
    for (PoolServer* server : cluster.pool()) {
      Disk& disk = server->computer().disk;
      const Bytes image = disk.durable().read(0, disk.size());
      for (const Bytes& slot : slots) {
        for (size_t at = 0; (at = image.find(slot, at + 1)) != Bytes::npos;) {
          const VmId owner = load<VmId>(image.substr(at - offsetof(SlotSummary, page), 8));
          if (owner == vm().model.id()) disk.flip_bit(at);
        }
      }
      cluster.note_bad_sector(*server);
    }
  }
  void expect_recovery_beside_damage() {
    std::vector<PageNo> in_pool;
    for (const auto& [segment, pages] : pages_by_segment())
      in_pool.insert(in_pool.end(), pages.begin(), pages.end() - 1);
    damage_dead_slots();
    replace_disk(host);
    expect_to_read(in_pool);
  }

  // Every node lies at first, so nothing depends on which answers sooner. Then all show their
  // damaged summaries.
  void expect_wait_for_the_truth(const std::function<void()>& last_act) {
    for (int round = 0; round < 3; ++round) cause_refills();
    Thief second(world, node(1).computer());
    Thief third(world, node(2).computer());
    std::vector<PageNo> in_pool;
    for (const auto& [segment, pages] : pages_by_segment())
      in_pool.insert(in_pool.end(), pages.begin(), pages.end() - 1);
    damage_dead_slots(last_act);
    show_them();
    second.on_reply = third.on_reply = thief.on_reply;
    replace_disk(host);
    ASSERT_FALSE(host_comes_back()) << "it has taken a former summary";
    EXPECT_NE(host.waiting_for().find("damaged segments"), std::string::npos) << host.waiting_for();

    second.on_reply = third.on_reply = thief.on_reply = [](pb::Reply&) {};
    expect_to_read(in_pool);
  }
  // It then compacts nothing until a guest has written.
  void restart_host() {
    host.kill();
    host.start();
    ASSERT_TRUE(host_comes_back());
    world.run_for(3s);
  }

  std::map<Serial, Bytes> kept;
  size_t shown = 0;
};

TEST_F(FormerSummaries, MisleadNoRecovery) {
  show_them();
  expect_recovery();
  EXPECT_GT(shown, 0);
}

TEST_F(FormerSummaries, WithoutThemARecoveryMakesDoWithADamagedOne) {
  expect_recovery_beside_damage();
}

TEST_F(FormerSummaries, NorOneThatFindsEveryOtherSummaryDamaged) {
  show_them();
  expect_recovery_beside_damage();
  EXPECT_GT(shown, 0);
}

TEST_F(FormerSummaries, ARecoveryThatIsShownNoOthersWaits) {
  expect_wait_for_the_truth([] {});
}

TEST_F(FormerSummaries, AlsoIfTheHostHasRestartedSinceTheRefills) {
  expect_wait_for_the_truth([this] { restart_host(); });
}

// Each slot of one VM that the thief shows has the version of a page of another.
TEST(HostileHolder, GivesNoVmThePageOfAnother) {
  spdlog::set_level(spdlog::level::critical);
  Simulation sim(1, {.pool_nodes = 2, .pool_nvm_bytes = 4 * kMiB, .policy = "heat"});
  Host& host = sim.cluster.hosts.front();
  for (Node* each : sim.cluster.nodes()) each->start();
  sim.heal();
  for (const char* name : {"one", "other"}) sim.cluster.order_vm(host, 300, Activity::rest, name);
  sim.heal();
  sim.fill();
  sim.cluster.end_fault_free_period();
  Tenant& one = host.tenants.at("one");
  Tenant& other = host.tenants.at("other");
  const auto pool_page_of = [&](Tenant& vm) {
    PageNo page = 0;
    while (!host.shard().location_of(vm.model.id(), page).in_pool()) ++page;
    return page;
  };
  PoolServer& honest = *sim.cluster.pool()[1];
  Thief thief(sim.world, sim.cluster.pool()[0]->computer());
  const SlotKey key = slot_key_of(host.options().secret);  // As if it had guessed each tag.
  const PageNo theirs = pool_page_of(other);
  const Result<SwappedIn> secret = sim.world.run(other.space()->swap_in(theirs, Need::read));
  ASSERT_TRUE(secret);
  host.lose_power();

  pb::Request request;
  request.mutable_read_ledger()->mutable_catalog();
  const pb::Reply held = thief.send(honest.name(), honest.options().listen, request);
  thief.on_reply = [&](pb::Reply& reply) {
    for (const pb::Catalog::Segment& segment : held.ledger_copy().catalog().catalog().segments()) {
      const Serial name = decode(segment.name());
      for (uint32_t slot = 0; slot < segment.slots(); ++slot) {
        const auto found = decode_slot(key, name, reply.data(), slot);
        if (!found || found->vm != one.model.id()) continue;
        const RecordHeader header{.page = found->page, .vm = found->vm, .version = secret->version};
        Bytes record(view_of(header));
        record.resize(found->record_bytes);
        reply.mutable_data()->replace(summary_bytes(slot), summary_bytes(1),
                                      encode_slot(key, name, slot, found->offset, record));
      }
    }
  };
  honest.computer().disk.read_latency = 100ms;  // So that the thief answers first.
  host.computer().disk.restore({});
  sim.cluster.note_lost_disk(host);
  host.start();
  ASSERT_TRUE(sim.world.run_until([&] { return host.serving(); }, 20s));

  for (int reads = 0; reads < 4; ++reads)  // Which brings the page into DRAM.
    ASSERT_TRUE(sim.world.run(other.space()->swap_in(theirs, Need::read)));
  DirectReader& reader = dynamic_cast<CheckedSpace&>(*one.space()).memory_backend().direct;
  const PageCopy own = reader.locate(pool_page_of(one));
  EXPECT_FALSE(own.contents && own.contents->bytes == secret->contents.bytes)
      << "it reads the other VM's page";
}

TEST(HostileHolder, IsNotLeftWithTheOnlyCopyOfACatalogByADrain) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestPool pool(3, 16 * kMiB, seed);
    TestOwner owner(pool);
    Thief thief(pool.world, pool.nodes[0].computer);
    ASSERT_TRUE(owner.publish(1, 2, TestOwner::catalog(1, {1})));
    ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(2)));
    // It lists ever higher numbers, and gives nothing.
    thief.on_reply = [number = 2](pb::Reply& reply) mutable {
      reply.clear_ledger_copy();
      if (!reply.has_ledger_list()) return;
      *reply.mutable_ledger_list()->add_entries()->mutable_catalog() =
          encode(TestOwner::name(++number));
    };
    pool.drain(1);
    ASSERT_TRUE(
        pool.world.run_until([&] { return pool.status(1).state() == pb::PoolMember::LEFT; }, 30s));
    EXPECT_EQ(owner.fence(2).catalog().number().count(), 2) << seed;
  }
}

TEST(HostileHost, TakesNoRoomThatAnotherHasReserved) {
  TestPool pool(2);
  TestOwner owner(pool, 0);
  TestOwner thief(pool, 1);
  for (const uint32_t n : {0, 1}) owner.grant(n, 8 * kMiB, 0);
  thief.last_resort = true;
  for (uint64_t count = 1; thief.put(0, 1, count);) ++count;
  EXPECT_TRUE(owner.put(0, 1, 1)) << "a put within the reservation is refused";
}

// A host has put a segment on pool/0 and pool/1, and one of the same name on the other two nodes.
bool drain_ends_beside_a_namesake(uint64_t its_bytes) {
  TestPool pool(4);
  TestOwner thief(pool);
  EXPECT_TRUE(thief.put(0, 1, 1, 64 * kKiB));
  std::ignore = thief.put(2, 3, 1, its_bytes);
  pool.drain(0);
  pool.world.run_for(150s);
  Registry registry(thief.computer.etcd);
  return pool.world.run(registry.pool_members())->at(0).state() == pb::PoolMember::LEFT;
}

TEST(HostileHost, HoldsNoDrainUpWithASegmentThatItPutsTwice) {
  EXPECT_TRUE(drain_ends_beside_a_namesake(64 * kKiB));
}

TEST(HostileHost, NorWithTwoSegmentsOfOneName) {
  EXPECT_TRUE(drain_ends_beside_a_namesake(32 * kKiB)) << "the drain has not ended";
}

// Repair has made both copies of one segment, so to pool/0 they look like planted ones. The host
// then puts another of that name on pool/0 and pool/1, and pool/0 drains.
struct RepairedNamesake : testing::Test {
  RepairedNamesake() {
    EXPECT_TRUE(thief.put(0, 1, 1, 32 * kKiB));
    for (const uint32_t n : {0, 1}) {
      pool.replace_disk(n);
      pool.world.run_for(20s);
    }
    for (const uint32_t n : {0, 1}) pool.start(n);
    pool.world.run_for(20s);
    EXPECT_TRUE(thief.put(0, 1, 1));
    pool.drain(0);
    pool.world.run_for(30s);
  }

  TestPool pool{4};
  TestOwner thief{pool, 7};
};

TEST_F(RepairedNamesake, TheDrainNamesItsHostAndEndsOnceANodeIsAdded) {
  EXPECT_NE(pool.status(0).waiting_for().find("a segment of host/7"), std::string::npos);
  pool.add_node();
  pool.world.run_for(30s);
  EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT);
}

TEST_F(RepairedNamesake, HoldsNoDrainUp) {
  expect_known_bug("N803", "the drain has not ended", [this] {
    EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT) << "the drain has not ended";
  });
}

// The copy on pool/1 came from the host, so it displaces one of the repaired ones.
TEST_F(RepairedNamesake, TheDrainEndsAtTheNextCheckForThirdCopies) {
  pool.world.run_for(90s);
  EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT);
}

// Now only the draining node has a copy from the host, and no other can know that.
TEST_F(RepairedNamesake, AlsoIfTheHostDropsThatCopy) {
  thief.drop(1, 1);
  pool.world.run_for(300s);
  expect_known_bug("N803", "the drain has not ended", [this] {
    EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT) << "the drain has not ended";
  });
}

TEST(PlantedCopy, MakesNoNodeGiveUpARealOne) {
  TestPool pool(3);
  TestOwner owner(pool);
  Thief thief(pool.world, pool.nodes[2].computer);
  ASSERT_TRUE(owner.put(0, 2, 1));
  const pb::Request copy = copy_of_zeros(encode(TestOwner::name(1)), 64 * kKiB);
  ASSERT_TRUE(outcome(thief.send("pool/1", "pool/1", copy)));
  pool.drain(0);
  pool.world.run_for(20s);
  pool.kill(2);
  EXPECT_FALSE(owner.holders(1).empty());
}

TEST(InventedHosts, GetNoReservationOnANodeThatCatchesUp) {
  TestPool pool(3, 2 * kMiB);
  Thief thief(pool.world, pool.nodes[2].computer);
  thief.on_reply = [](pb::Reply& reply) {
    for (uint32_t owner = 1; reply.has_reservation_list() && owner < 100'000; ++owner) {
      pb::ReservationList::Entry& entry = *reply.mutable_reservation_list()->add_entries();
      entry.set_owner(owner);
      entry.set_bytes(1);
    }
  };
  pool.replace_disk(0);
  pool.start(0);
  pool.world.run_for(5s);
  ASSERT_FALSE(pool.nodes[0].computer.process.halted());
  EXPECT_EQ(pool.status(0).granted_bytes(), 0);
}

}  // namespace
}  // namespace tierswap::sim
