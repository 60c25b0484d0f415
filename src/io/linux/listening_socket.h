// Accepts connections on a stream socket that already listens. It belongs to its loop.
#pragma once

#include "io/linux/fd.h"
#include "io/linux/watch.h"

namespace tierswap {

class ListeningSocket {
 public:
  ListeningSocket(LinuxLoop& loop, Fd socket)
      : loop_(loop), socket_(std::move(socket)), watch_(loop, socket_.get()) {}

  // The next client's socket, non-blocking. Retries while the process is out of descriptors.
  Task<Fd> accept();

 private:
  LinuxLoop& loop_;
  Fd socket_;
  Watch watch_;
};

}  // namespace tierswap
