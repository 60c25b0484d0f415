// Simulated NVM, with the worst behaviour that the Nvm interface allows. What a killed process or a
// failed sync left behind reads as written, but may still vanish at any later power loss. It
// becomes durable only if it is written again, or read past the cache before a persist() that
// succeeds.
//
// The cache keeps a misread after the device reads right again. A write of part of a block takes
// the rest from the cache or the device, unchecked, and stores that too.
#pragma once

#include <list>
#include <set>

#include "io/nvm.h"
#include "sim/bandwidth.h"
#include "sim/image.h"
#include "sim/process.h"

namespace tierswap::sim {

enum class Damage : uint8_t { garbage, zeros, unreadable };

class Disk final : public Nvm {
 public:
  Disk(Process& process, Random& random, uint64_t size)
      : process_(process), random_(random), size_(size) {}

  uint64_t size() const override { return size_; }
  bool is_new() const override { return durable_.is_new; }
  Future<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  Future<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) override;
  void forget_cached(ByteRange range) override;
  void read_here(std::span<NvmRead> reads, Callback meanwhile) override;
  void read_here_uncached(std::span<NvmRead> reads) override;
  Future<Result<>> persist(std::vector<NvmWrite> writes) override;
  void persist_apart(std::vector<NvmWrite> writes, std::function<void(Result<>)> done) override;

  // What is being written and synced at this instant. Here and in `on_write`, a write is shown
  // without the sectors at its ends that only fill its blocks, so that a fault can be aimed at it.
  const std::list<std::vector<NvmWrite>>& in_flight() const { return changes_in_flight_; }
  // The process has died: some of what it was writing stays behind, unsynced.
  void abandon_writes();
  // Keeps all, none or some of the unsynced sectors.
  void lose_power();

  // Copying the image is cheap. To wipe or roll back, restore an empty or an earlier one.
  const Image& durable() const { return durable_; }
  void restore(Image image);
  // The durable bytes, with every bit of an unreadable sector inverted.
  Image as_it_reads() const;
  // The same, as of just before the last restore(), flip_bit(), make_unreadable() or spoil().
  const Image& before_last_harm() const { return before_last_harm_; }

  void flip_bit(uint64_t offset);
  // Reads of the sector fail until it is written again, and so do writes of part of its block.
  void make_unreadable(uint64_t offset);
  void spoil(uint64_t offset, uint64_t length, Damage damage);  // Whole sectors.
  // As if what is readable were copied to a new device: the other sectors become zeros.
  void zero_unreadable();

  // The sector keeps its bytes, but reads do not return them until it is written or reads right
  // again.
  enum class Misread : uint8_t { fails, wrong_bytes };
  void misread(uint64_t offset, Misread how);
  void read_right_again(uint64_t offset);
  bool has_misread_sectors() const { return !misread_.empty(); }

  // Only a file has a cache. Only a device with small sectors writes part of a block unread.
  enum class Medium : uint8_t { buffered_file, small_sectors, large_sectors };
  Medium medium = Medium::buffered_file;
  bool forgets_when_asked = true;  // Linux does not if the block is part of a large folio.
  // Asked at each read of the device, also one that a write needs. If so, all of it comes out
  // wrong.
  std::function<bool()> misreads_now;

  // Each access takes from its latency to twice that.
  Duration read_latency = 10us;
  Duration write_latency = 50us;
  Bandwidth reading;
  Bandwidth writing;
  bool syncs_fail = false;
  bool reads_fail = false;
  uint64_t reads_missed = 0;    // Reads that failed because `reads_fail` was set.
  uint64_t reads_garbled = 0;   // By `misreads_now`.
  uint64_t misreads = 0;        // Reads that have met a misread sector.
  uint64_t partial_writes = 0;  // Writes that began or ended within a block.
  std::function<void(uint64_t offset, uint64_t length)> on_read;
  std::function<void(const NvmWrite&)> on_write;

 private:
  using Writes = std::vector<NvmWrite>;

  struct Unsynced {
    // After a failed sync the cache may hold a sector that it will never write.
    enum class Place : uint8_t { cache_only, cache_until_flushed, device };

    Bytes sector;
    Place place = Place::cache_until_flushed;
  };

  Future<Result<Bytes>> read_later(uint64_t offset, uint64_t length, Cache cache);
  void read_all_now(std::span<NvmRead> reads, Cache cache);
  Result<Bytes> read_now(uint64_t offset, uint64_t length, Cache cache);
  Bytes stored(uint64_t offset, uint64_t length, Cache cache);
  Result<Bytes> with_misreads(Bytes data, uint64_t offset, Cache cache);
  NvmWrite changed_part(const NvmWrite& write) const;
  NvmWrite with_rest_of_blocks(NvmWrite write);
  Result<> finish(const Writes& writes);
  std::optional<size_t> first_refused(const Writes& writes) const;
  bool must_be_written_whole(uint64_t block) const;
  void leave_unsynced(const Writes& writes,
                      Unsynced::Place place = Unsynced::Place::cache_until_flushed);
  double draw_share() { return random_.one_of({0.0, 0.5, 0.9, 0.99, 1.0, 1.0}); }

  Process& process_;
  Random& random_;
  uint64_t size_;
  Image durable_;
  Image before_last_harm_;
  std::list<Writes> in_flight_;
  std::list<Writes> changes_in_flight_;
  std::map<uint64_t, Unsynced> unsynced_;  // By offset.
  std::set<uint64_t> wrong_in_cache_;
  std::set<uint64_t> unreadable_;
  std::map<uint64_t, Misread> misread_;
};

}  // namespace tierswap::sim
