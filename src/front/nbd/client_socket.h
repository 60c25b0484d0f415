// A client's socket, buffered both ways: one system call brings many requests, and one takes all
// the replies of a turn of the loop.
#pragma once

#include <deque>

#include "front/nbd/allowance.h"
#include "io/linux/fd.h"
#include "io/linux/watch.h"

namespace tierswap::nbd {

class ClientSocket {
 public:
  // What is unsent counts against `allowance`.
  ClientSocket(LinuxLoop& loop, Fd socket, Allowance& allowance);

  // What has arrived. The caller cuts off what it has used, and receive() adds more, moving the
  // rest. False at the end of the stream.
  ByteView& input() { return input_; }
  Task<bool> receive();

  void send(Bytes bytes);
  // Does not wait for the rest of the turn, or for whatever other work is queued on the loop.
  void send_at_once(Bytes bytes);
  // For how long the client has taken nothing of what waits for it.
  Duration stuck_for() const { return stuck_since_ ? loop_.now() - *stuck_since_ : Duration(); }

  // Both ways: a client that has only stopped sending still waits for its replies.
  Future<> hung_up() { return watch_.hung_up(); }
  bool has_hung_up() const;
  void hang_up();

 private:
  void queue(Bytes bytes);
  Task<> keep_sending();
  bool send_some();

  LinuxLoop& loop_;
  Fd socket_;
  Watch watch_;
  std::unique_ptr<char[]> buffer_;
  ByteView input_;
  std::deque<Bytes> output_;
  uint64_t sent_of_first_ = 0;
  uint64_t unsent_ = 0;
  std::optional<Time> stuck_since_;
  Allowance& allowance_;
  Scope sender_;  // Empty unless there is output.
};

}  // namespace tierswap::nbd
