// A Unix stream socket that only its owner may connect to. It replaces whatever a dead predecessor
// left at its path, so the caller must know that there is no live one.
#pragma once

#include <filesystem>

#include "io/linux/fd.h"
#include "io/linux/watch.h"

namespace tierswap {

class UnixListener {
 public:
  static Result<std::unique_ptr<UnixListener>> open(LinuxLoop& loop, std::filesystem::path path);
  UnixListener(LinuxLoop& loop, std::filesystem::path path, Fd socket);
  ~UnixListener();

  // The next client's socket, non-blocking. Waits out a shortage of descriptors.
  Task<Fd> accept();

 private:
  LinuxLoop& loop_;
  std::filesystem::path path_;
  Fd socket_;
  Watch watch_;
};

}  // namespace tierswap
