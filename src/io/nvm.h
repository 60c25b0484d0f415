// The interface to persistent storage: a fixed range of bytes that reads as zeros when new. Only
// the node's loop calls it, except for read_here(), read_here_uncached() and reader_for().
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/result.h"
#include "base/shared_bytes.h"
#include "base/task.h"
#include "base/units.h"
#include "io/loop.h"

namespace tierswap {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const ByteRange&) const = default;
};

// The bytes of a write: its own, or a part of a larger buffer. Direct I/O takes them from where
// they are if they start on a page. Otherwise the file's one writing thread must copy them first.
class NvmData {
 public:
  NvmData() = default;
  NvmData(Bytes own) : own_(std::move(own)) {}                 // NOLINT(*-explicit-*)
  NvmData(SharedBytes shared) : shared_(std::move(shared)) {}  // NOLINT(*-explicit-*)

  // Shared bytes are copied first.
  Bytes& edit() {
    if (!shared_.empty()) own_ = std::exchange(shared_, {});
    return own_;
  }

  ByteView view() const { return shared_.empty() ? ByteView(own_) : ByteView(shared_); }
  operator ByteView() const { return view(); }  // NOLINT(*-explicit-*)
  const char* begin() const { return view().data(); }
  const char* end() const { return begin() + size(); }
  size_t size() const { return view().size(); }
  bool empty() const { return size() == 0; }
  bool contains(ByteView part) const { return view().contains(part); }
  bool operator==(const NvmData& other) const { return view() == other.view(); }

 private:
  Bytes own_;
  SharedBytes shared_;
};

// The offset and the length are whole sectors, and whole blocks by the time that it is persisted.
struct NvmWrite {
  uint64_t offset = 0;
  NvmData data;
};

struct NvmRead {
  uint64_t offset = 0;
  uint64_t length = 0;
  Bytes data;  // Empty if it was not read.
};

class Nvm {
 public:
  enum class Cache : uint8_t { may_answer, bypassed };  // The kernel's.
  using Reader = std::function<Future<Result<Bytes>>(ByteRange, Cache)>;
  // Copying more than this would delay the page faults on a loop.
  static constexpr uint64_t kMaxShortReadBytes = 32 * kKiB;

  virtual ~Nvm() = default;

  virtual uint64_t size() const = 0;
  // The size that it had when it was opened. What it lacked reads as zeros, and is added by the
  // first write. So a node that refuses the disk leaves it as it was.
  virtual uint64_t found_size() const { return size(); }
  // Whether this block is a hole. A node leaves none at its end, but a copy that was padded does.
  virtual bool has_hole_at(uint64_t /*offset*/) const { return false; }
  // Whether it is known that no write to it has ever succeeded. Zeros do not show that, since
  // damage can leave them too.
  virtual bool is_new() const = 0;
  // Fails once its file has been deleted, although that can still be read.
  virtual Result<> still_exists() const { return {}; }
  // For one that was opened while another process had it, before any write. It blocks until that
  // process's writes have ended, and syncs them.
  virtual Result<> lock() { return fail(Code::invalid, "this NVM cannot be taken over"); }

  // Any offset and length. A read that overlaps a write in flight may see parts of it.
  virtual Future<Result<Bytes>> read(uint64_t offset, uint64_t length) = 0;

  // The same, but no cache answers it, so it shows what the device has. That is durable after the
  // next persist(), even if a process that has died wrote it.
  virtual Future<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) {
    return read(offset, length);
  }

  // The cache keeps whatever the device once returned, right or wrong. This asks it to let the
  // range go, and does not wait. It may not comply, so only a read that bypasses it is a retry.
  virtual void forget_cached(ByteRange /*range*/) {}
  // For a range that has just been read, and failed its check.
  Future<Result<Bytes>> read_again(uint64_t offset, uint64_t length) {
    forget_cached({offset, length});
    return read_uncached(offset, length);
  }

  // As read(), for a long range. If it is whole blocks, the device puts them straight into a buffer
  // that earlier reads have used, so there is no copy and no page fault.
  virtual Task<Result<SharedBytes>> read_shared(ByteRange range);

  // The ranges, end to end. However many they are, the loop copies only a short read's worth.
  virtual Task<Result<Bytes>> read_ranges(std::vector<ByteRange> ranges, Cache cache);

  // For the short reads of another loop of this process, which calls this and owns the result. It
  // never blocks that loop, and may fail where read() would not.
  virtual Reader reader_for(Loop& loop);

  // Reads on the caller's thread, which may be any. The reads are issued together, and the call
  // takes about as long as one of them. It leaves out those that fail or would make it take longer.
  // It runs `meanwhile` before it returns, and if it can, while the device works.
  virtual void read_here(std::span<NvmRead> reads, Callback meanwhile) = 0;

  // On the caller's thread too, but as with read_uncached(), and however long they take.
  virtual void read_here_uncached(std::span<NvmRead> reads) {
    read_here(reads, [] {});
  }

  // Writes and syncs. Until it succeeds, a power loss keeps any subset of the sectors. After a
  // failure or a crash, they may read as written and still not be durable.
  //
  // The writes must be whole 4 KiB blocks. The rest of a block would come from an unchecked read.
  virtual Future<Result<>> persist(std::vector<NvmWrite> writes) = 0;
  // Writes whole blocks and syncs only those, so it does not queue behind persist(). Any thread may
  // call it. `done` runs later, on any thread.
  virtual void persist_apart(std::vector<NvmWrite> writes, std::function<void(Result<>)> done) = 0;

 private:
  Future<Result<Bytes>> read_range(ByteRange range, Cache cache);
};

// The ranges, end to end, with a read for each.
Task<Result<Bytes>> read_each(const Nvm::Reader& reader, std::span<const ByteRange> ranges,
                              Nvm::Cache cache);

}  // namespace tierswap
