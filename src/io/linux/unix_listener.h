// A Unix stream socket that only its owner may connect to. It replaces whatever a dead predecessor
// left at its path, so the caller must know that there is no live one.
#pragma once

#include <filesystem>

#include "io/linux/listening_socket.h"

namespace tierswap {

class UnixListener : public ListeningSocket {
 public:
  static Result<std::unique_ptr<UnixListener>> open(LinuxLoop& loop, std::filesystem::path path);
  UnixListener(LinuxLoop& loop, std::filesystem::path path, Fd socket);
  ~UnixListener();

 private:
  std::filesystem::path path_;
};

}  // namespace tierswap
