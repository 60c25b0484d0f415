// Emulates NVM with one synced file of a fixed size, or a block device, and adds latency to every
// access. Unless `direct` is set, reads are served from the page cache. It belongs to its loop.
//
// The file stays locked for as long as a write to it can still complete. If it is deleted, no more
// writes succeed and the process halts, because the data would vanish when the process exits.
#pragma once

#include <filesystem>

#include "io/linux/linux_loop.h"
#include "io/nvm.h"

namespace tierswap {

struct NvmFileOptions {
  std::filesystem::path path;
  std::filesystem::path device{};  // If set, `path` only has a note; see block_device.h.
  uint64_t size = 0;               // Whole sectors.
  Duration read_latency = 10us;
  Duration write_latency = 20us;
  // Bypass the page cache. StorageConfig::nvm_direct says why that is off (journal/011).
  bool direct = false;
  bool io_uring = true;    // For short reads. Threads do them if this is off, or is refused.
  bool may_grow = false;   // Accept a smaller file, and extend it with the first write.
  bool is_in_use = false;  // By a process that this one will replace. See Nvm::lock().
};

// Blocks while it writes out a file that is not there yet, folder included. Fails on a full disk,
// and on a file that has another size or is in use.
Result<std::unique_ptr<Nvm>> open_nvm_file(LinuxLoop& loop, NvmFileOptions options);

}  // namespace tierswap
