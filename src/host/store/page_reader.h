// Reads a page's current contents from the nearest tier that has them: DRAM, local NVM or the pool.
// The shard owns one, and only the shard's loop may use it, except where noted.
#pragma once

#include <map>

#include "host/pool_client/pool_reader.h"
#include "host/store/dram_tier.h"
#include "host/store/last_commit.h"
#include "host/swap/page_copy.h"

namespace tierswap {

struct FetchedPage {
  Version version = Version::none;
  Tier tier = Tier::dram;
  PackedPage contents;
};

// Read-ahead may have failed long before a client asks, and so uses up none of its retries.
enum class Asker : uint8_t { client, read_ahead };

class PageReader {
 public:
  // It adds to `corrupt_reads` for each local record that fails its first read.
  PageReader(Loop& loop, SegmentTable& segments, const DramTier& dram, LocalLog& local,
             DoubtResolver& doubts, PoolReader& pool, uint64_t& corrupt_reads)
      : loop_(loop),
        segments_(segments),
        dram_(dram),
        local_(local),
        doubts_(doubts),
        pool_(pool),
        corrupt_reads_(corrupt_reads) {}

  // The contents are current at the instant that it returns. It waits out an unreachable pool. It
  // fails with `lost` if no record is left, and with `corrupt` if there is one that does not read
  // right for now.
  Task<Result<FetchedPage>> fetch(VmState& vm, PageNo page, Asker asker);
  // A client's fetch goes on with an ended one's retries. After this call, they begin anew.
  void forget_failures(PageRef page) { failures_.erase(page); }

  // These three implement DirectReader, for any thread.
  PageCopy locate(const VmState& vm, PageNo page) const;
  AwaitRecord ask_pool(const VmState& vm, PageNo page) const;
  void read_here(const VmState& vm, std::span<PageCopy> copies, Callback meanwhile) const;

  // These two implement SwapCache's checks. They pass over the DRAM tier and the kernels' caches,
  // which are not durable.
  void check_local(const VmState& vm, std::span<PageCopy> copies) const;
  Task<std::optional<PackedPage>> check_pool(VmState& vm, PageNo page, Version version);

  // Whether a fetch would not have to wait for an unreachable pool. Any thread may ask.
  bool is_readable(const VmState& vm, PageNo page) const;
  // Whether a fetch would go to the pool.
  bool needs_pool(const VmState& vm, PageNo page) const;
  // For a location in the pool: how many copies are known, and the news that a read has found one.
  size_t known_copies(PageLocation location) const {
    return pool_.known_copies(segments_.at(location.segment()));
  }
  void note_seen(PageLocation location, Time read_began) {
    Time& seen_at = segments_.at(location.segment()).seen_at;
    seen_at = std::max(seen_at, read_began);
  }

 private:
  enum class Purpose : uint8_t { fetch, read_ahead, check };
  // The attempts in a row at which a record has not read right.
  struct Failures {
    PageEntry entry;
    Duration tried{};  // If it is local.
    Time last;
    PoolReader::AttemptsByNode in_pool;
    std::weak_ptr<Done> reader;  // While that read goes on, a second one gets retries of its own.
  };

  Failures failures_of(PageRef page, PageEntry entry) const;
  // The read keeps `reader`, which is empty at first, until it ends or is cancelled.
  void note_failures(PageRef page, Failures failures, std::shared_ptr<Done>& reader);
  Task<Result<PackedPage>> read_local(VmState& vm, PageNo page, PageEntry entry, Asker asker);
  Task<Result<PackedPage>> read_pool(VmState& vm, PageNo page, PageEntry entry, Purpose purpose);

  Loop& loop_;
  SegmentTable& segments_;
  const DramTier& dram_;
  LocalLog& local_;
  DoubtResolver& doubts_;
  PoolReader& pool_;
  uint64_t& corrupt_reads_;
  std::map<PageRef, Failures> failures_;
  Time next_sweep_ = Time::min();
};

}  // namespace tierswap
