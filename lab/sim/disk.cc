#include "sim/disk.h"

#include "base/limits.h"
#include "journal/extents.h"

namespace tierswap::sim {
namespace {

uint64_t sector_of(uint64_t offset) { return offset - offset % kSectorSize; }

// Copies what `patch` has in common with `data`; each comes with its offset on the disk.
void overlay(Bytes& data, uint64_t data_offset, ByteView patch, uint64_t patch_offset) {
  const uint64_t from = std::max(data_offset, patch_offset);
  const uint64_t to = std::min(data_offset + data.size(), patch_offset + patch.size());
  if (from < to) patch.copy(&data[from - data_offset], to - from, from - patch_offset);
}

void erase_range(auto& sectors, const NvmWrite& write) {
  sectors.erase(sectors.lower_bound(write.offset),
                sectors.lower_bound(write.offset + write.data.size()));
}

bool has_sector_in(const std::set<uint64_t>& sectors, uint64_t offset, uint64_t length) {
  const auto first = sectors.lower_bound(sector_of(offset));
  return first != sectors.end() && *first < offset + length;
}

}  // namespace

Future<Result<Bytes>> Disk::read(uint64_t offset, uint64_t length) {
  ensure(offset + length <= size_, "a read stays within the disk");
  if (on_read) on_read(offset, length);
  const Promise<Result<Bytes>> done;
  const Time due = reading.pass(process_.now(), length) + random_.stretch(read_latency);
  // The bytes are those of the start or of the end, so callers meet both races.
  if (random_.chance(0.5)) {
    process_.at(due,
                [done, data = read_now(offset, length)]() mutable { done.set(std::move(data)); });
  } else {
    process_.at(due, [=, this] { done.set(read_now(offset, length)); });
  }
  return done.future();
}

void Disk::read_here(std::span<NvmRead> reads, Callback meanwhile) {
  meanwhile();
  for (NvmRead& read : reads) {
    ensure(read.offset + read.length <= size_, "a read stays within the disk");
    if (random_.chance(0.1)) continue;
    if (on_read) on_read(read.offset, read.length);
    read.data = read_now(read.offset, read.length).value_or(Bytes());
  }
}

Result<Bytes> Disk::read_now(uint64_t offset, uint64_t length) {
  reads_missed += reads_fail ? 1 : 0;
  if (reads_fail) return fail(Code::io, "the device is away");
  const uint64_t end = offset + length;
  if (has_sector_in(unreadable_, offset, length)) return fail(Code::io, "unreadable sector");
  Bytes data = durable_.read(offset, length);
  for (auto it = unsynced_.lower_bound(sector_of(offset)); it != unsynced_.end() && it->first < end;
       ++it) {
    overlay(data, offset, it->second, it->first);
  }
  for (const Writes& writes : in_flight_) {
    if (random_.chance(0.5)) continue;
    for (const NvmWrite& write : writes) overlay(data, offset, write.data, write.offset);
  }
  for (auto it = misread_.lower_bound(sector_of(offset)); it != misread_.end() && it->first < end;
       ++it) {
    ++misreads;
    if (it->second == Misread::fails) return fail(Code::io, "unreadable sector");
    overlay(data, offset, Bytes(kSectorSize, '?'), it->first);
  }
  return data;
}

Future<Result<>> Disk::persist(std::vector<NvmWrite> writes) {
  const Promise<Result<>> done;
  persist_apart(std::move(writes), [done](Result<> result) { done.set(std::move(result)); });
  return done.future();
}

void Disk::persist_apart(std::vector<NvmWrite> writes, std::function<void(Result<>)> done) {
  if (!process_.alive()) return;
  Time written = process_.now();
  for (const NvmWrite& write : writes) {
    ensure(write.offset % kSectorSize == 0 && write.data.size() % kSectorSize == 0,
           "a write is of whole sectors");
    ensure(write.offset + write.data.size() <= size_, "a write stays within the disk");
    if (on_write) on_write(write);
    written = writing.pass(process_.now(), write.data.size());
  }
  const auto flight = in_flight_.insert(in_flight_.end(), std::move(writes));
  process_.at(written + random_.stretch(write_latency), [this, done = std::move(done), flight] {
    Result<> result = finish(*flight);
    in_flight_.erase(flight);
    done(std::move(result));
  });
}

// Linux has to read a block to change part of it, unless the block is in its cache. One that has
// unsynced sectors is.
bool Disk::must_be_written_whole(uint64_t block) const {
  const auto unsynced = unsynced_.lower_bound(block);
  if (unsynced != unsynced_.end() && unsynced->first < block + kBlockSize) return false;
  return has_sector_in(unreadable_, block, kBlockSize) ||
         std::any_of(misread_.lower_bound(block), misread_.lower_bound(block + kBlockSize),
                     [](const auto& sector) { return sector.second == Misread::fails; });
}

std::optional<size_t> Disk::first_refused(const Writes& writes) const {
  if (unreadable_.empty() && misread_.empty()) return {};
  std::set<uint64_t> mended;
  for (size_t i = 0; i < writes.size(); ++i) {
    const uint64_t begin = writes[i].offset;
    const uint64_t end = begin + writes[i].data.size();
    for (uint64_t block = block_of(begin); begin < end && block < end; block += kBlockSize) {
      if (begin <= block && block + kBlockSize <= end) mended.insert(block);
      if (!mended.contains(block) && must_be_written_whole(block)) return i;
    }
  }
  return {};
}

Result<> Disk::finish(const Writes& writes) {
  if (const std::optional<size_t> refused = first_refused(writes)) {
    leave_unsynced({writes.begin(), writes.begin() + static_cast<ptrdiff_t>(*refused)});
    return fail(Code::corrupt, "part of an unreadable block cannot be written");
  }
  if (syncs_fail) {
    leave_unsynced(writes);
    return fail(Code::io, "the sync failed");
  }
  durable_.is_new = false;
  for (const NvmWrite& write : writes) {
    durable_.write(write.offset, write.data);
    if (const uint64_t end = write.offset + write.data.size(); write.may_pad)
      durable_.write(end, Bytes(round_up(end, kBlockSize) - end, '\0'));
    erase_range(unsynced_, write);
    erase_range(unreadable_, write);
    erase_range(misread_, write);
  }
  return {};
}

void Disk::leave_unsynced(const Writes& writes) {
  const double share = draw_share();
  for (const NvmWrite& write : writes) {
    for (uint64_t at = 0; at < write.data.size(); at += kSectorSize) {
      if (random_.chance(share)) unsynced_[write.offset + at] = write.data.substr(at, kSectorSize);
    }
  }
}

void Disk::abandon_writes() {
  ensure(!process_.alive(), "only a dead process abandons its writes");
  for (const Writes& writes : std::exchange(in_flight_, {})) leave_unsynced(writes);
}

void Disk::lose_power() {
  abandon_writes();
  const double share = draw_share();
  for (const auto& [offset, sector] : std::exchange(unsynced_, {})) {
    if (random_.chance(share)) durable_.write(offset, sector);
  }
}

Image Disk::as_it_reads() const {
  Image image = durable_;
  for (const uint64_t sector : unreadable_) {
    Bytes bytes = image.read(sector, kSectorSize);
    for (char& byte : bytes) byte = static_cast<char>(~byte);
    image.write(sector, bytes);
  }
  return image;
}

void Disk::restore(Image image) {
  before_last_harm_ = as_it_reads();
  durable_ = std::move(image);
  unsynced_.clear();
  unreadable_.clear();
  misread_.clear();
}

void Disk::flip_bit(uint64_t offset) {
  before_last_harm_ = as_it_reads();
  Bytes byte = durable_.read(offset, 1);
  byte[0] = static_cast<char>(byte[0] ^ 1 << random_.below(8));
  durable_.write(offset, byte);
}

void Disk::make_unreadable(uint64_t offset) {
  spoil(sector_of(offset), kSectorSize, Damage::unreadable);
}

void Disk::spoil(uint64_t offset, uint64_t length, Damage damage) {
  before_last_harm_ = as_it_reads();
  if (damage == Damage::unreadable) {
    for (uint64_t at = 0; at < length; at += kSectorSize) unreadable_.insert(offset + at);
    return;
  }
  Bytes bytes(length, 0);
  if (damage == Damage::garbage) {
    for (char& byte : bytes) byte = static_cast<char>(random_.below(256));
  }
  durable_.write(offset, bytes);
}

void Disk::misread(uint64_t offset, Misread how) { misread_[sector_of(offset)] = how; }

void Disk::read_right_again(uint64_t offset) { misread_.erase(sector_of(offset)); }

void Disk::zero_unreadable() {
  for (const uint64_t sector : std::exchange(unreadable_, {}))
    spoil(sector, kSectorSize, Damage::zeros);
}

}  // namespace tierswap::sim
