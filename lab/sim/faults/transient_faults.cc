// Faults that make data look lost although it is not. Reads may fail while one lasts, but every
// page must be readable afterwards.
#include <spdlog/spdlog.h>

#include <bitset>

#include "host/store/local_log.h"
#include "sim/faults/faults.h"

namespace tierswap::sim {
namespace {

struct Sector {
  Bytes contents() const { return disk->durable().read(offset, kSectorSize); }

  Disk* disk;
  uint64_t offset;
};

std::vector<Sector> sectors_of_local_records(Cluster& cluster, Host& host) {
  Random& random = cluster.world.random();
  const uint64_t nvm_bytes = cluster.plan.host_nvm_bytes;
  const Extents extents(nvm_bytes, host_extent_bytes(nvm_bytes));
  std::vector<Sector> sectors;
  for (const auto& [name, tenant] : host.tenants) {
    for (uint64_t tries = random.spread(2, 40); tries > 0; --tries) {
      const PageLocation place = host.shard().location_of(
          tenant.model.id(), tenant.model.in_vm(random.below(tenant.model.pages.size())));
      if (!place.is_local()) continue;
      const uint64_t at =
          extents.offset_of(place.extent()) + place.offset() + random.below(place.length());
      sectors.push_back({&host.computer().disk, at - at % kSectorSize});
    }
  }
  return sectors;
}

// Up to a block's worth. The journal's frames and the superblock are told by having copies.
std::vector<uint64_t> sectors_of_records_in_flight(const Disk& disk, Random& random) {
  std::vector<const NvmWrite*> records;
  for (const std::vector<NvmWrite>& commit : disk.in_flight()) {
    for (const NvmWrite& write : commit) {
      if (std::ranges::count(commit, write.data, &NvmWrite::data) == 1) records.push_back(&write);
    }
  }
  if (records.empty()) return {};
  const NvmWrite& write = *random.pick(records);
  const uint64_t first = random.below(write.data.size() / kSectorSize) * kSectorSize;
  const uint64_t end = std::min(write.data.size(), first + random.between(1, kBlockSize));
  std::vector<uint64_t> sectors;
  for (uint64_t at = first; at < end; at += kSectorSize) sectors.push_back(write.offset + at);
  return sectors;
}

std::vector<PageLocation> locations_of_all_pages(Host& host) {
  std::vector<PageLocation> places;
  for (const auto& [name, tenant] : host.tenants) {
    for (PageNo page = 0; page < tenant.model.pages.size(); ++page) {
      places.push_back(tenant.model.pages[page].is_changing()
                           ? PageLocation::lost()
                           : host.shard().location_of(tenant.model.id(), tenant.model.in_vm(page)));
    }
  }
  return places;
}

// The former and the new record of a page that the last commit has moved within local NVM.
Task<std::vector<PageLocation>> await_local_move(Host& host) {
  std::vector<PageLocation> before;
  std::optional<CommitCounter> seen;
  for (int outputs = 0; outputs < 1000 && host.serving();
       ++outputs, co_await host.next_output(1ms)) {
    const std::optional<CommitCounter> counter = host.computer().rollback_marker.counter;
    if (std::exchange(seen, counter) == counter) continue;
    std::vector<PageLocation> now = locations_of_all_pages(host);
    for (size_t i = 0; now.size() == before.size() && i < now.size(); ++i) {
      if (before[i].is_local() && now[i].is_local() && before[i] != now[i])
        co_return std::vector{before[i], now[i]};
    }
    before = std::move(now);
  }
  co_return {};
}

// Every copy of a few sectors of segments, found by their contents.
std::vector<Sector> copies_of_pool_sectors(Cluster& cluster) {
  std::map<Bytes, std::vector<Sector>> by_contents;
  for (PoolServer* server : cluster.pool()) {
    for (uint64_t offset = 0; offset < cluster.plan.pool_nvm_bytes; offset += kSectorSize) {
      const Sector sector{&server->computer().disk, offset};
      if (Bytes bytes = sector.contents(); looks_random(bytes)) {
        by_contents[std::move(bytes)].push_back(sector);
      }
    }
  }
  std::vector<Sector> sectors;
  for (const auto& [contents, copies] : by_contents) {
    if (copies.front().disk != copies.back().disk && cluster.world.random().chance(0.005)) {
      sectors.insert(sectors.end(), copies.begin(), copies.end());
    }
  }
  return sectors;
}

Task<> misread(Cluster& cluster, std::vector<Node*> nodes, std::vector<Sector> sectors) {
  if (!std::ranges::all_of(nodes, &Node::serving)) co_return;
  Random& random = cluster.world.random();
  const auto how = random.one_of({Disk::Misread::fails, Disk::Misread::wrong_bytes});
  spdlog::debug("fault: up to {} sectors, on {} and {} more nodes, {}", sectors.size(),
                nodes.front()->name(), nodes.size() - 1,
                how == Disk::Misread::fails ? "cannot be read" : "read wrong");
  for (const Sector& sector : sectors) sector.disk->misread(sector.offset, how);
  co_await cluster.world.loop.sleep(random.spread(500ms, 30s));
  spdlog::debug("those sectors read right again");
  for (const Sector& sector : sectors) sector.disk->read_right_again(sector.offset);
}

}  // namespace

bool looks_random(ByteView sector) {
  std::bitset<256> values;
  for (const unsigned char byte : sector) values.set(byte);
  return values.count() > 205;
}

// A few reads of any part of the drive come out wrong, often during a start. They are fewer than a
// swap-in's retries, so none may fail.
Task<> misread_in_passing(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  Disk& disk = node.computer().disk;
  if (disk.misreads_now) co_return;
  spdlog::debug("fault: a few reads of {} come out wrong", node.name());
  disk.forgets_when_asked = random.chance(0.5);
  disk.misreads_now = [&random, left = random.between(1, 3),
                       share = random.one_of({0.05, 0.3, 1.0})]() mutable {
    if (left == 0 || !random.chance(share)) return false;
    spdlog::debug("a read comes out wrong");
    --left;
    return true;
  };
  if (random.chance(0.4)) {
    co_await wait_until_mid_operation(cluster, node);
    spdlog::debug("fault: {} is killed", node.name());
    node.kill();
    node.start();
  }
  co_await cluster.world.loop.sleep(3s);
  disk.misreads_now = nullptr;
}

Task<> misread_local_records(Cluster& cluster) {
  Host& host = cluster.world.random().pick(cluster.hosts);
  if (host.serving()) co_await misread(cluster, {&host}, sectors_of_local_records(cluster, host));
}

// The commit is not sealed, so it may cost nothing.
Task<> lose_power_over_misread_sectors(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  std::vector<uint64_t> sectors;
  for (int outputs = 0; outputs < 20 && sectors.empty(); ++outputs) {
    co_await host.next_output(20ms);
    if (host.serving()) sectors = sectors_of_records_in_flight(host.computer().disk, random);
  }
  if (sectors.empty()) co_return;

  spdlog::debug("fault: {} loses power, and cannot read what it was writing", host.name());
  Disk& disk = host.computer().disk;
  for (const uint64_t sector : sectors) disk.misread(sector, Disk::Misread::fails);
  host.lose_power();
  host.start();
  co_await cluster.world.loop.sleep(random.spread(10ms, 10s));
  spdlog::debug("those sectors read right again");
  for (const uint64_t sector : sectors) disk.read_right_again(sector);
}

// The start can read neither record of the move. The former comes back first, while the new one
// still reads wrong.
Task<> lose_power_over_a_misread_move(Cluster& cluster) {
  Host& host = cluster.world.random().pick(cluster.hosts);
  const std::vector<PageLocation> records = co_await await_local_move(host);
  if (records.empty()) co_return;

  spdlog::debug("fault: {} loses power, and cannot read a page that it has moved", host.name());
  Disk& disk = host.computer().disk;
  const auto middle_of =
      [extents = Extents(disk.size(), host_extent_bytes(disk.size()))](PageLocation it) {
        return extents.offset_of(it.extent()) + it.offset() + it.length() / 2;
      };
  for (const PageLocation record : records) disk.misread(middle_of(record), Disk::Misread::fails);
  host.lose_power();
  host.start();
  for (int looks = 0; looks < 4000 && !host.serving(); ++looks)
    co_await cluster.world.loop.sleep(10ms);
  disk.misread(middle_of(records[1]), Disk::Misread::wrong_bytes);
  disk.read_right_again(middle_of(records[0]));
  co_await cluster.world.loop.sleep(3s);
  spdlog::debug("those sectors read right again");
  disk.read_right_again(middle_of(records[1]));
}

Task<> misread_pool_copies(Cluster& cluster) {
  const auto pool = cluster.pool();
  co_await misread(cluster, {pool.begin(), pool.end()}, copies_of_pool_sectors(cluster));
}

// The first secret of a host is right by definition, so these two pick a host that has served.
Task<> start_with_wrong_secret(Cluster& cluster) {
  Host& host = cluster.world.random().pick(cluster.hosts);
  co_await wait_until_mid_operation(cluster, host);
  if (!host.serving() || std::exchange(host.has_wrong_secret, true)) co_return;
  spdlog::debug("fault: {} is given the wrong secret", host.name());
  cluster.world.random().chance(0.5) ? host.lose_power() : host.kill();
  host.start();
  co_await random_pause(cluster);
  host.has_wrong_secret = false;
}

Task<> lose_host_disk_and_secret(Cluster& cluster) {
  Host& host = cluster.world.random().pick(cluster.hosts);
  if (!host.serving() || std::exchange(host.has_wrong_secret, true)) co_return;
  spdlog::debug("fault: {} is given the wrong secret", host.name());
  co_await lose_disk(cluster, host);
  co_await random_pause(cluster);
  host.has_wrong_secret = false;
}

}  // namespace tierswap::sim
