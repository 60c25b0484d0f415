#include "host/ledger/catalog_maker.h"

#include <gtest/gtest.h>

#include "host/index/changes.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

// The next guest waits until no page is listed, and would ask for ever.
TEST(CatalogMaker, PagesThatAreFreedOnTheirWayToThePoolDoNotStayListed) {
  sim::World world{1};
  sim::Computer computer{world, "host/0", kMiB};
  computer.boot();
  const Machine machine = computer.machine();
  const std::unique_ptr<Policy> policy = make_policy("naive");
  Index index{machine.loop, Bytes(32, 's'), *policy};
  pb::VmSpec spec;
  spec.set_id(1);
  spec.set_size_bytes(kPageSize);
  spec.set_is_memory(true);
  pb::HostChange change;
  add_vm(change, spec, PageLocation::zero());
  index.apply(change.SerializeAsString());
  VmState& vm = *index.find(VmId{1});
  CatalogMaker catalogs(machine.loop, machine.signer, index, Epoch{1}, /*part_segments=*/16);

  vm.local_pages = 1;
  vm.departing[0] = {};
  catalogs.note_stored(catalogs.update());
  EXPECT_EQ(catalogs.listed_pages(vm.id()), 1);

  vm.local_pages = 0;
  vm.departing.clear();
  catalogs.note_stored(catalogs.update());
  EXPECT_EQ(catalogs.listed_pages(vm.id()), 0);
  computer.kill();
}

}  // namespace
}  // namespace tierswap
