// The interface to persistent storage: a fixed range of bytes that reads as zeros when new. Only
// the node's loop calls it, except for read_here() and read_here_uncached().
#pragma once

#include <span>
#include <vector>

#include "base/future.h"
#include "base/result.h"
#include "base/units.h"
#include "io/loop.h"

namespace tierswap {

// The offset and the length are whole sectors.
struct NvmWrite {
  uint64_t offset = 0;
  Bytes data;
  // The rest of its last block is free, and may become zeros. A cache then need not read it first.
  bool may_pad = false;
};

struct NvmRead {
  uint64_t offset = 0;
  uint64_t length = 0;
  Bytes data;  // Empty if it was not read.
};

class Nvm {
 public:
  virtual ~Nvm() = default;

  virtual uint64_t size() const = 0;
  // The size that it had when it was opened. What it lacked reads as zeros, and is added by the
  // first write. So a node that refuses the disk leaves it as it was.
  virtual uint64_t found_size() const { return size(); }
  // Whether it is known that no write to it has ever succeeded. Zeros do not show that, since
  // damage can leave them too.
  virtual bool is_new() const = 0;
  // Fails once its file has been deleted, although that can still be read.
  virtual Result<> still_exists() const { return {}; }

  // Any offset and length. A read that overlaps a write in flight may see parts of it.
  virtual Future<Result<Bytes>> read(uint64_t offset, uint64_t length) = 0;

  // The same, but where possible no cache answers it, so it shows whether the device works.
  virtual Future<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) {
    return read(offset, length);
  }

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
  // Writing part of a 4 KiB block that cannot be read fails with `corrupt`, before any sync. Only
  // after that failure may the caller try again, with whole blocks.
  virtual Future<Result<>> persist(std::vector<NvmWrite> writes) = 0;
  // The same, for a caller that keeps the writes in case it must try again.
  virtual Future<Result<>> persist_shared(std::shared_ptr<const std::vector<NvmWrite>> writes) {
    return persist(*std::exchange(writes, nullptr));
  }
};

}  // namespace tierswap
