#include "sim/harm_ledger.h"

#include <fmt/format.h>

#include "base/rare_path.h"

namespace tierswap::sim {
namespace {

std::multimap<SegmentKey, Omissions> packed_copies(std::list<PoolServer>& pool) {
  std::multimap<SegmentKey, Omissions> copies;
  for (PoolServer& server : pool) {
    const Disk& disk = server.computer().disk;
    const auto state = state_on(disk.as_it_reads(), disk.size(), server.options());
    if (!state || server.retired()) continue;
    for (const SegmentKey key : state->packed_segments())
      copies.emplace(key, state->segments().at(key).omitted);
  }
  return copies;
}

bool is_omitted(const FoundRecord& record, const std::multimap<SegmentKey, Omissions>& packed) {
  const auto [first, end] = packed.equal_range(record.segment);
  return std::any_of(first, end, [&](const auto& copy) {
    return copy.second.stored_of({record.offset, sizeof(RecordHeader)}).empty();
  });
}

bool is_in_use(const FoundRecord& record, Host& host) {
  const PageLocation place = host.shard().location_of(record.vm, record.page);
  return place.in_pool() && place.offset() == record.offset &&
         host.shard().name_of(place.segment()) == record.segment.name;
}

}  // namespace

void HarmLedger::note_bad_sector(Host& host) {
  const Disk& disk = host.computer().disk;
  const DiskContents before = census().of_host_disk(disk.before_last_harm(), disk.size());
  const DiskContents after = census().of_host_disk(disk.as_it_reads(), disk.size());
  for (const FoundRecord& record : before.records) {
    VmModel::Page* page = page_of(record);
    if (page && !after.records.contains(record)) page->destroyed_locally.insert(record.content);
  }
}

void HarmLedger::note_harm(PoolServer& server, Harm harm) {
  const Disk& disk = server.computer().disk;
  if (!server.retired()) {
    const DiskContents after = contents_of(server, disk.as_it_reads());
    const DiskContents before = contents_of(server, disk.before_last_harm());
    // Damage to a journal's end passes for a torn write, until a seal that was in flight lands.
    for (const FoundRecord& record : before.is_refused ? left_[&server] : before.records) {
      if (!after.records.contains(record)) harmed_[record][&server] = harm;
    }
    left_[&server] = after.records;
  }
  // A node that is retired by force takes all of its copies with it, and it may go on accepting
  // more until it hears of that. So does a daemon that was replaced by one on another machine.
  for (PoolServer& other : pool_) {
    for (Computer* gone :
         {other.retired_by_force() ? &other.computer() : nullptr, other.duplicate}) {
      if (!gone) continue;
      for (const FoundRecord& record : contents_of(other, gone->disk.durable()).records)
        harmed_[record][&other] = Harm::lost_disk;
    }
  }

  const Copies copies = count_copies();
  for (const auto& [record, disks] : harmed_) {
    VmModel::Page* page = page_of(record);
    if (!page || disks.size() < 2) continue;
    if (copies.intact.contains(record)) {
      rare_path<"sim: a record must outlast harm to two of its copies">();
    } else {
      rare_path<"sim: every copy of a pool record is harmed">();
      page->destroyed_in_pool.insert(record.content);
    }
  }
}

std::string HarmLedger::confirm_repair() {
  if (harmed_.empty()) return {};
  const Copies copies = count_copies();
  const auto packed = packed_copies(pool_);
  decltype(harmed_) unrepaired;
  for (const auto& [record, intact] : copies.intact) {
    if (intact >= 2) continue;
    if (const auto harms = harmed_.find(record); harms != harmed_.end()) {
      for (const auto& [server, harm] : harms->second) {
        if (harm == Harm::bad_sector) unrepaired[record][server] = harm;
      }
    }
    // A copy that is not packed still has the dead records that its partner has left out.
    if (is_omitted(record, packed)) {
      Host& host = *std::ranges::find(hosts_, record.segment.owner,
                                      [](Host& it) { return it.options().owner; });
      if (!host.serving()) unrepaired.try_emplace(record);  // It is judged at the next call.
      if (!host.serving() || !is_in_use(record, host)) continue;
    }
    // A third copy that has missed a refill still has the dead records that the refill replaced.
    const std::vector<Serial>& generations = copies.of_segment.at(record.segment);
    const auto is_later = [&](Serial it) { return it > copies.generation.at(record); };
    if (!harmed_.contains(record) && std::ranges::count_if(generations, is_later) >= 2) continue;
    // If it has been harmed, the later copies may only have lost it. So they must have its
    // successor.
    const auto has_taken_its_place = [&](const auto& other) {
      return other.first.segment == record.segment && other.first.offset == record.offset &&
             other.second >= 2 && is_later(copies.generation.at(other.first));
    };
    if (!unrepaired.contains(record) && std::ranges::count_if(generations, is_later) >= 2 &&
        std::ranges::any_of(copies.intact, has_taken_its_place))
      continue;
    // A segment that only one node has is being put or dropped just now.
    if (!unrepaired.contains(record) && generations.size() >= 2) {
      return fmt::format("a record of page {} has one intact copy, but no node says so",
                         record.page);
    }
  }
  harmed_ = std::move(unrepaired);
  return {};
}

RecordCensus HarmLedger::census() const {
  RecordCensus census;
  for (const Host& host : hosts_) {
    for (const auto& [name, tenant] : host.tenants)
      census.add_vm(host.options().secret, tenant.model.id());
  }
  return census;
}

DiskContents HarmLedger::contents_of(PoolServer& server, const Image& disk) const {
  return census().of_pool_disk(disk, server.computer().disk.size(), server.options());
}

HarmLedger::Copies HarmLedger::count_copies() const {
  Copies copies;
  for (PoolServer& server : pool_) {
    if (server.retired()) continue;
    const DiskContents found = contents_of(server, server.computer().disk.as_it_reads());
    for (const FoundRecord& record : found.records) {
      ++copies.intact[record];
      copies.generation[record] = found.segments.at(record.segment);
    }
    for (const auto& [segment, generation] : found.segments)
      copies.of_segment[segment].push_back(generation);
  }
  return copies;
}

// Null if the VM has been removed. A duplicate daemon also writes pages that the guest does not
// use.
VmModel::Page* HarmLedger::page_of(const FoundRecord& record) const {
  for (Host& host : hosts_) {
    for (auto& [name, tenant] : host.tenants) {
      VmModel& vm = tenant.model;
      const PageNo page = record.page / vm.stride;
      if (vm.id() == record.vm && vm.in_vm(page) == record.page && page < vm.pages.size())
        return &vm.pages[page];
    }
  }
  return nullptr;
}

}  // namespace tierswap::sim
