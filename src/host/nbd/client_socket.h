// A client's socket, buffered both ways: one system call brings many requests, and one takes all
// the replies of a turn of the loop. It belongs to the loop that it is given, and its descriptor
// must outlive it.
#pragma once

#include <deque>

#include "host/nbd/budget.h"
#include "io/linux/watch.h"

namespace tierswap::nbd {

class ClientSocket {
 public:
  static constexpr uint64_t kInputBytes = 2 * tuning::kNbdChunkBytes;

  // `unused` is what another ClientSocket has already received from it.
  ClientSocket(LinuxLoop& loop, int socket, ByteView unused = {});

  // What has arrived. The caller cuts off what it has used, and receive() adds more, moving the
  // rest. False at the end of the stream.
  ByteView& input() { return input_; }
  Task<bool> receive();

  // The charge ends when the bytes have been sent.
  void send(Bytes bytes, Charge charge = {});
  // Does not wait for the rest of the turn, or for whatever other work is queued on the loop.
  void send_at_once(Bytes bytes, Charge charge);
  Task<> all_sent();

  // For a reply that is sent in parts. Others are held back from its beginning to its end.
  Task<> begin_long_reply();
  void send_part(Bytes bytes);
  void end_long_reply();

  // These mean that both directions are closed. A client that has only stopped sending still waits
  // for its replies.
  Future<> hung_up() { return watch_.hung_up(); }
  bool has_hung_up() const;
  void hang_up();

 private:
  struct Output {
    Bytes bytes;
    Charge charge;
  };

  void start_sending();
  Task<> send_loop();
  bool send_some();

  LinuxLoop& loop_;
  int socket_;
  Watch watch_;
  std::unique_ptr<char[]> buffer_;
  ByteView input_;
  std::deque<Output> output_;
  uint64_t sent_of_first_ = 0;
  bool is_full_ = false;
  bool in_long_reply_ = false;
  std::deque<Output> held_back_;
  Signal progress_;  // The output has become empty, or a long reply has ended.
  Scope sender_;     // Empty unless there is output.
};

}  // namespace tierswap::nbd
