// An external etcd forgets a write, and only a node that has read the root still knows of it.
#include "host/store/local_log.h"
#include "sim/run/test_story.h"

namespace tierswap::sim {
namespace {

class LoneEvidence : public testing::Test, protected Story {
 protected:
  LoneEvidence() : Story(/*seed=*/1, /*pool_nodes=*/3, /*has_external_etcd=*/true) {
    spdlog::set_level(spdlog::level::critical);
  }

  PageLocation place_of(PageNo page) const { return host.daemon->location_of(vm, page); }
  // The host's records reach the pool only as `strip` leaves them. Returns the page.
  PageNo overwrite(bool (PageLocation::*is)() const, void (pb::LedgerRecord::*strip)()) {
    host.computer.port.tamper = [strip](bool is_reply, Bytes& message) {
      pb::Request request;
      if (is_reply || !request.ParseFromString(message) || !request.has_record_ledger()) return;
      (request.mutable_record_ledger()->*strip)();
      message = request.SerializeAsString();
    };
    PageNo page = 0;
    while (!(place_of(page).*is)()) ++page;
    const std::set<uint64_t> before = pages[page].may_hold;
    begin_change(host, page, /*frees=*/false);
    await_answers();
    EXPECT_TRUE(!pages[page].is_changing && pages[page].may_hold != before);
    return page;
  }
  void lose_power_and_restore_etcd() {
    host.lose_power();
    host.computer.port.tamper = {};
    world.run_for(3s);
    world.etcd.keys = backup;
  }
  bool comes_up() {
    start(host);
    return world.run_until([&] { return takes_clients(host); }, 80s);
  }

  HostActor& host = hosts[0];
  const VmId vm{host.vm->space().spec().id()};
  const Etcd::Keys backup = world.etcd.keys;
};

TEST_F(LoneEvidence, KeepsADamagedLastCommitFromPassingForTorn) {
  const PageNo written = overwrite(&PageLocation::is_local, &pb::LedgerRecord::clear_head);
  const PageLocation place = place_of(written);
  lose_power_and_restore_etcd();
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  host.computer.disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
  pages[written].may_be_lost = true;
  ASSERT_TRUE(comes_up());
  read_all(host);
}

TEST_F(LoneEvidence, OutlastsARestartOfWitnessesThatTookTheHeadWithoutItsCatalog) {
  overwrite(&PageLocation::in_pool, &pb::LedgerRecord::clear_catalog);
  lose_power_and_restore_etcd();
  host.computer.disk.restore({});
  note_other_host_disk();
  for (PoolActor& node : pool) {
    node.kill();
    node.start();
  }
  if (comes_up()) read_all(host);
  EXPECT_EQ(host.daemon->status().remedy(), pb::DISCARD_PAGES);
}

}  // namespace
}  // namespace tierswap::sim
