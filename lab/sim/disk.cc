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
  return read_later(offset, length, Cache::may_answer);
}

Future<Result<Bytes>> Disk::read_uncached(uint64_t offset, uint64_t length) {
  return read_later(offset, length, Cache::bypassed);
}

void Disk::forget_cached(ByteRange range) {
  if (!forgets_when_asked) return;
  wrong_in_cache_.erase(
      wrong_in_cache_.lower_bound(block_of(range.offset)),
      wrong_in_cache_.lower_bound(round_up(range.offset + range.length, kBlockSize)));
}

Future<Result<Bytes>> Disk::read_later(uint64_t offset, uint64_t length, Cache cache) {
  ensure(offset + length <= size_, "a read stays within the disk");
  if (on_read) on_read(offset, length);
  const Promise<Result<Bytes>> done;
  const Time due = reading.pass(process_.now(), length) + random_.stretch(read_latency);
  // The bytes are those of the start or of the end, so callers meet both races.
  if (random_.chance(0.5)) {
    process_.at(due, [done, data = read_now(offset, length, cache)]() mutable {
      done.set(std::move(data));
    });
  } else {
    process_.at(due, [=, this] { done.set(read_now(offset, length, cache)); });
  }
  return done.future();
}

void Disk::read_here(std::span<NvmRead> reads, Callback meanwhile) {
  meanwhile();
  read_all_now(reads, Cache::may_answer);
}

void Disk::read_here_uncached(std::span<NvmRead> reads) { read_all_now(reads, Cache::bypassed); }

void Disk::read_all_now(std::span<NvmRead> reads, Cache cache) {
  for (NvmRead& read : reads) {
    ensure(read.offset + read.length <= size_, "a read stays within the disk");
    if (random_.chance(0.1)) continue;
    if (on_read) on_read(read.offset, read.length);
    read.data = read_now(read.offset, read.length, cache).value_or(Bytes());
  }
}

Result<Bytes> Disk::read_now(uint64_t offset, uint64_t length, Cache cache) {
  reads_missed += reads_fail ? 1 : 0;
  if (reads_fail) return fail(Code::io, "the device is away");
  if (has_sector_in(unreadable_, offset, length)) return fail(Code::io, "unreadable sector");
  Bytes data = stored(offset, length, cache);
  for (const Writes& writes : in_flight_) {
    if (random_.chance(0.5)) continue;
    for (const NvmWrite& write : writes) overlay(data, offset, write.data, write.offset);
  }
  return with_misreads(std::move(data), offset, cache);
}

// Before it reads past its cache, Linux writes out the dirty pages of that range.
Bytes Disk::stored(uint64_t offset, uint64_t length, Cache cache) {
  Bytes data = durable_.read(offset, length);
  for (auto it = unsynced_.lower_bound(sector_of(offset));
       it != unsynced_.end() && it->first < offset + length; ++it) {
    auto& [sector, place] = it->second;
    if (cache == Cache::bypassed && place == Unsynced::Place::cache_only) continue;
    if (cache == Cache::bypassed) place = Unsynced::Place::device;
    overlay(data, offset, sector, it->first);
  }
  return data;
}

Result<Bytes> Disk::with_misreads(Bytes data, uint64_t offset, Cache cache) {
  const uint64_t end = offset + data.size();
  std::set<uint64_t> wrong;
  for (auto it = misread_.lower_bound(sector_of(offset)); it != misread_.end() && it->first < end;
       ++it) {
    ++misreads;
    if (it->second == Misread::fails) return fail(Code::io, "unreadable sector");
    wrong.insert(it->first);
  }
  if (misreads_now && misreads_now()) {
    ++reads_garbled;
    for (uint64_t sector = sector_of(offset); sector < end; sector += kSectorSize)
      wrong.insert(sector);
  }
  if (cache == Cache::may_answer && medium == Medium::buffered_file) {
    wrong_in_cache_.merge(wrong);
    wrong = {wrong_in_cache_.lower_bound(sector_of(offset)), wrong_in_cache_.lower_bound(end)};
  }
  for (const uint64_t sector : wrong) overlay(data, offset, Bytes(kSectorSize, '?'), sector);
  return data;
}

Future<Result<>> Disk::persist(std::vector<NvmWrite> writes) {
  const Promise<Result<>> done;
  persist_apart(std::move(writes), [this, done](Result<> result) {
    std::erase_if(unsynced_, [&](const auto& entry) {
      const bool is_synced = result && entry.second.place == Unsynced::Place::device;
      if (is_synced) durable_.write(entry.first, entry.second.sector);
      return is_synced;
    });
    done.set(std::move(result));
  });
  return done.future();
}

NvmWrite Disk::changed_part(const NvmWrite& write) const {
  const auto sector_at = [&](uint64_t at) { return ByteView(write.data).substr(at, kSectorSize); };
  const auto only_fills = [&](uint64_t at) {
    return sector_at(at).find_first_not_of('\0') == ByteView::npos ||
           sector_at(at) == durable_.read(write.offset + at, kSectorSize);
  };
  uint64_t begin = 0;
  uint64_t end = write.data.size();
  while (begin < end && begin + kSectorSize < kBlockSize && only_fills(begin)) begin += kSectorSize;
  while (begin < end && end + kBlockSize > write.data.size() + kSectorSize &&
         only_fills(end - kSectorSize))
    end -= kSectorSize;
  return begin < end
             ? NvmWrite{write.offset + begin, Bytes(write.data.view().substr(begin, end - begin))}
             : write;
}

void Disk::persist_apart(std::vector<NvmWrite> writes, std::function<void(Result<>)> done) {
  if (!process_.alive()) return;
  Time written = process_.now();
  Writes changes;
  for (const NvmWrite& write : writes) {
    ensure(write.offset % kSectorSize == 0 && write.data.size() % kSectorSize == 0,
           "a write is of whole sectors");
    ensure(write.offset + write.data.size() <= size_, "a write stays within the disk");
    partial_writes += (write.offset | write.data.size()) % kBlockSize == 0 ? 0 : 1;
    changes.push_back(changed_part(write));
    if (on_write) on_write(changes.back());
    written = writing.pass(process_.now(), write.data.size());
  }
  const auto flight = in_flight_.insert(in_flight_.end(), std::move(writes));
  const auto shown = changes_in_flight_.insert(changes_in_flight_.end(), std::move(changes));
  process_.at(written + random_.stretch(write_latency),
              [this, done = std::move(done), flight, shown] {
                Result<> result = finish(*flight);
                in_flight_.erase(flight);
                changes_in_flight_.erase(shown);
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

NvmWrite Disk::with_rest_of_blocks(NvmWrite write) {
  const auto read = [this](uint64_t from, uint64_t to) {
    if (from == to) return Bytes();
    const Bytes right = stored(from, to - from, Cache::may_answer);
    return with_misreads(right, from, Cache::may_answer).value_or(right);
  };
  const uint64_t end = write.offset + write.data.size();
  write.data.edit().insert(0, read(block_of(write.offset), write.offset));
  write.data.edit() += read(end, std::min(round_up(end, kBlockSize), size_));
  write.offset = block_of(write.offset);
  return write;
}

Result<> Disk::finish(const Writes& writes) {
  if (const std::optional<size_t> refused = first_refused(writes)) {
    leave_unsynced({writes.begin(), writes.begin() + static_cast<ptrdiff_t>(*refused)});
    return fail(Code::corrupt, "part of an unreadable block cannot be written");
  }
  if (syncs_fail) {
    leave_unsynced(writes, random_.one_of({Unsynced::Place::cache_only,
                                           Unsynced::Place::cache_until_flushed}));
    return fail(Code::io, "the sync failed");
  }
  durable_.is_new = false;
  for (const NvmWrite& asked : writes) {
    const NvmWrite write = medium == Medium::small_sectors ? asked : with_rest_of_blocks(asked);
    durable_.write(write.offset, write.data);
    erase_range(wrong_in_cache_, write);
    erase_range(unsynced_, write);
    erase_range(unreadable_, write);
    erase_range(misread_, write);
  }
  return {};
}

void Disk::leave_unsynced(const Writes& writes, Unsynced::Place place) {
  const double share = draw_share();
  for (const NvmWrite& write : writes) {
    for (uint64_t at = 0; at < write.data.size(); at += kSectorSize) {
      if (random_.chance(share))
        unsynced_[write.offset + at] = {Bytes(write.data.view().substr(at, kSectorSize)), place};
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
  for (const auto& [offset, unsynced] : std::exchange(unsynced_, {})) {
    if (random_.chance(share) && unsynced.place != Unsynced::Place::cache_only)
      durable_.write(offset, unsynced.sector);
  }
  wrong_in_cache_.clear();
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
  wrong_in_cache_.clear();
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
