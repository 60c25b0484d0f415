// Serves one connection's reads, so that those which wait for the pool hold up nothing else.
//
// A read that has to wait for an unreachable pool is *parked*: it keeps its header and no buffer.
// It starts again when its page seems readable. That is only an estimate, so a few parked reads at
// a time are also tried for real, under a small budget of their own. So is a read that took
// long for no known reason.
//
// A reply's header says whether the read worked. So a read that is too long for its budget reads
// its pages twice: once to learn that, and then a piece at a time as the client takes them.
#pragma once

#include "host/nbd/client_socket.h"
#include "host/nbd/swap_disk.h"

namespace tierswap::nbd {

class ReadQueue {
 public:
  // What all connections to one VM have in common.
  struct Shared {
    Budget ready;
    Budget retried;
    uint32_t parked = 0;
  };
  // A connection's. They outlive its socket, whose unsent replies are charged to them.
  struct Accounts {
    Budget::Account ready;
    Budget::Account retried;
  };
  struct Read {
    uint64_t cookie;
    uint64_t offset;
    uint32_t length;
    std::optional<PageNo> awaited{};  // While it is parked: the page, if that is known.
  };

  // For each VM. Linux has at most 128 requests in flight on a connection, and QEMU 16.
  static constexpr uint32_t kMostParked = 65536;

  ReadQueue(Loop& loop, SwapDisk& disk, ClientSocket& socket, Shared& shared, Accounts& accounts)
      : loop_(loop), disk_(disk), socket_(socket), shared_(shared), accounts_(accounts) {}
  ~ReadQueue() { shared_.parked -= parked_.size(); }

  // Returns once the read has started or is parked. Until then it waits only for reads that are
  // making progress, and for the client to take its replies.
  Task<> add(Read read);
  bool has_parked_reads() const { return !parked_.empty(); }

 private:
  void start(Read read, bool is_retry);
  Task<> serve(Read read, Charge charge, bool is_retry);
  Task<> attempt(Read read, Charge& charge, std::optional<Status>& status, Signal& ended);
  Task<> send_in_pieces(Read read);
  void park(Read read, Charge charge);
  Task<> retry_parked();

  Loop& loop_;
  SwapDisk& disk_;
  ClientSocket& socket_;
  Shared& shared_;
  Accounts& accounts_;
  std::deque<Read> parked_;
  Scope running_;
  Scope retrying_;  // Empty unless reads are parked.
};

}  // namespace tierswap::nbd
