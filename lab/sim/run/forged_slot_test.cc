// A pool node that is broken into, and has guessed the tag of a slot that it forges.
#include <gtest/gtest.h>

#include "format/messages.pb.h"
#include "format/plain.h"
#include "format/segment.h"
#include "sim/faults/faults.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

struct Forgery : SwapDisks {
  Forgery() : SwapDisks({.pool_nodes = 2, .pool_nvm_bytes = 4 * kMiB, .policy = "heat"}) {}

  PageNo pool_page_of(Tenant& vm) {
    PageNo page = 0;
    while (!host(0).shard().location_of(vm.model.id(), page).in_pool()) ++page;
    return page;
  }
  // Node 0 answers first, and shows this version in the slot of that page.
  void recover_with(const RecordHeader& forged) {
    const SlotKey key = slot_key_of(host(0).options().secret);
    std::set<Serial> segments;
    host(0).computer().port.tamper = [&](bool is_reply, Bytes& message) {
      if (pb::Request request;
          !is_reply && request.ParseFromString(message) && request.has_read_segment())
        segments.insert(decode(request.read_segment().name()));
    };
    node(0).computer().port.tamper = [&](bool is_reply, Bytes& message) {
      pb::Reply reply;
      if (!is_reply || !reply.ParseFromString(message)) return;
      for (const Serial name : segments) {
        for (uint32_t slot = 0; summary_bytes(slot + 1) <= reply.data().size(); ++slot) {
          const auto found = decode_slot(key, name, reply.data(), slot);
          if (!found || found->vm != forged.vm || found->page != forged.page) continue;
          Bytes record(view_of(forged));
          record.resize(found->record_bytes);
          reply.mutable_data()->replace(summary_bytes(slot), summary_bytes(1),
                                        encode_slot(key, name, slot, found->offset, record));
        }
      }
      message = reply.SerializeAsString();
    };
    node(1).computer().disk.read_latency = 100ms;
    wipe(cluster, host(0));
    host(0).start();
    EXPECT_TRUE(world.run_until([&] { return host(0).serving(); }));
    host(0).computer().port.tamper = node(0).computer().port.tamper = nullptr;
  }
};

TEST(ForgedSlot, TakesNoPageOfAnotherVmOutOfDram) {
  Forgery run;
  Tenant& one = run.add(run.host(0), 100);
  Tenant& other = run.add(run.host(0), 500);
  ASSERT_TRUE(run.saves_all(one) && run.saves_all(other));
  run.world.run_for(2s);
  const PageNo own = run.pool_page_of(one);
  const PageNo theirs = run.pool_page_of(other);
  const auto read = [&] { return run.world.run(other.space()->swap_in(theirs, Need::read)); };
  run.recover_with({.page = own, .vm = one.model.id(), .version = read().value().version});
  for (int reads = 0; reads < 4; ++reads) ASSERT_TRUE(read());
  const uint64_t cached = run.host(0).dram_tier_bytes();
  ASSERT_GT(cached, 0);
  ASSERT_TRUE(run.world.run(one.space()->free({own, 1}, kNever)));
  EXPECT_GE(run.host(0).dram_tier_bytes(), cached) << "the other VM's page has left DRAM";
}

}  // namespace
}  // namespace tierswap::sim
